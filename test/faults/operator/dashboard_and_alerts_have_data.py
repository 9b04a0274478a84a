"""Every query of the dashboard, and every series that an alert reads, has data in a real Prometheus, and `top` names a hot user within 5 s.
Needs `prometheus` on the path."""
from lib.real import *
import threading, urllib.parse, urllib.request


def api(path, **query):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"http://127.0.0.1:19090/api/v1/{path}?{urllib.parse.urlencode(query)}"))["data"]


def has_data(query):
    return any(r["value"][1] != "NaN" for r in api("query", query=query)["result"])


def load(name):
    conn = c.conn(name)
    while not done.is_set():
        users = [f"cart:{{{r}/{os.urandom(2).hex()}}}" for r in c.regions for _ in range(10)]
        conn.pipeline([(verb, u) for u in users for verb in ("GET", "INCR")] + hot)


with tempfile.TemporaryDirectory() as folder, real(tls=True, shards=3, top=f'[backup]\nto = "{folder_bucket(f"{folder}/backup")}"') as c:
    targets = [f"127.0.0.1:{c.port(n) + 2}" for n in c.names()]
    with open(f"{folder}/prometheus.yml", "w") as f:
        json.dump({"global": {"scrape_interval": "2s", "evaluation_interval": "2s"}, "rule_files": [os.path.abspath("deploy/alerts.yml")],
                   "scrape_configs": [{"job_name": "homestead", "static_configs": [{"targets": targets}]}]}, f)
    server = subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:19090"], cwd=folder, stderr=subprocess.DEVNULL)
    done, hot = threading.Event(), []
    try:
        for nodes in c.regions.values():
            threading.Thread(target=load, args=(nodes[0],), daemon=True).start()
        time.sleep(25)
        hot += [("GET", "cart:{west/hot}")] * 30
        named = c.wait(lambda: re.search(r'USER.*\n"west/hot"', c.run("eu-2", "top")[1]), 5)
        print(c.run("eu-2", "top", "--rows", "3")[1])
        panels = [t["expr"].replace("$__rate_interval", "1m") for p in json.load(open("deploy/dashboard.json"))["panels"] for t in p.get("targets", ())]
        rules = api("rules")["groups"][0]["rules"]
        # A sound cluster meets no alert's condition, so each is asked without its thresholds.
        alerts = [re.sub(r" (==|>=|>|<) ", r" \1 bool ", r["query"]) for r in rules]
        empty = [q for q in panels + alerts if not has_data(q)] + [r["name"] for r in rules if r["health"] != "ok"]
    finally:
        done.set()
        server.kill()
        server.wait()
    print(*empty, f"{len(empty)} of {len(panels)} queries and {len(alerts)} alerts have no data; top named the hot user after {named} s", sep="\n")
    sys.exit(bool(empty) or not named)
