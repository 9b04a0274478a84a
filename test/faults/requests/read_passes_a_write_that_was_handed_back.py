"""eu-north is drained, and its links to eu-west and us-east are thin. Now and then a burst of writes leaves it two
seconds behind in its own lane, so it leaves its calls to the stand-in until it has caught up.

Clients of its gateway do not wait for replies. Each sends a strong read, an INCR and then GETs, all of one key of
its own, whose home is us-west. A GET behind a confirmed INCR must show it.  --control leaves the thin links out."""
from lib.dev import *

CONTROL, SECONDS = "--control" in sys.argv, int(os.environ.get("SECONDS_", 90))
encode = lambda *words: b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w.encode()) for w in words)
strong = lambda key: encode("HS.DO", key, "READ", "strong", "RUN", "2", "GET", key)

with cluster("--shards", "1", "--memory", "256MiB") as c:
    gateway = subprocess.Popen([c.binary, "gateway", "--config", f"{c.dir}/gateway-eu-north.toml"], stderr=subprocess.DEVNULL)
    try:
        gateways = json.load(open(c.file))["gateways"]
        addr = gateways["eu-north"] if isinstance(gateways, dict) else next(g["addr"] for g in gateways if g["region"] == "eu-north")
        admin, bulky = c.conn("eu-west"), "photo:{eu-north/shop}"
        keys = ["n:{us-west/u%d}" % i for i in range(66)]
        until_answered(lambda: admin.pipeline([("HS.MOVE", bulky, "eu-north", "PIN"), *(("HS.MOVE", k, "us-west", "PIN") for k in keys)]), 30, "no pins")
        subprocess.run([c.binary, "drain", "--addr", c.nodes("eu-north")[0]["addr"]], check=True, stdout=subprocess.DEVNULL)
        until_answered(lambda: admin.home(bulky)["region"] == "eu-west" or Error(), 30, "no stand-in")
        until_answered(lambda: Conn(addr)("GET", keys[0]), 30, "no gateway")
        if not CONTROL:
            c.fault("cap", "eu-north", "eu-west", "400kB"), c.fault("cap", "eu-north", "us-east", "400kB")
        end, wrong, checked = time.monotonic() + SECONDS, [], [0]

        def clients(own):
            conns = [Conn(addr) for _ in own]
            while time.monotonic() < end and len(wrong) < 3:
                gets, sent, began = [encode("GET", k) for k in own], 0, time.monotonic()
                for conn, key in zip(conns, own):
                    conn.sock.sendall(strong(key) + encode("INCR", key))
                time.sleep(0.003)
                conns[-1].sock.sendall(gets[-1] * 500), conns[-2].sock.sendall(gets[-2] * 500)
                while time.monotonic() < began + 0.17:
                    for conn, get in zip(conns[:-2], gets):
                        conn.sock.sendall(get)
                        time.sleep(0.00005)
                    sent += 1
                for i, (conn, key) in enumerate(zip(conns, own)):
                    _, count, *reads = [conn._reply() for _ in range(2 + (sent if i < len(own) - 2 else 500))]
                    reads = [int(r or 0) for r in reads if not isinstance(r, Error)]
                    if isinstance(count, int) and reads:
                        checked[0] += len(reads)
                        if min(reads) < count:
                            at = reads.index(min(reads))
                            wrong.append(key), len(wrong) > 3 or print(f"{key}: INCR gave {count}, and the GETs behind it ... {reads[max(at - 2, 0):at + 3]}", flush=True)

        threads = [threading.Thread(target=clients, args=(keys[i::3],), daemon=True) for i in range(3)]
        for thread in threads:
            thread.start(), time.sleep(0.15)
        while all(t.is_alive() for t in threads):
            admin.pipeline([("SET", bulky, os.urandom(25000).hex()) for _ in range(16)])
            time.sleep(4)
        [t.join() for t in threads]
        spells = sum(open(n["log"]).read().count("leaving the region's calls") for n in c.nodes("eu-north"))
        print(f"{len(wrong)} connections missed their own write, in {checked[0]} reads; eu-north stepped aside {spells} times")
        need(wrong or CONTROL or spells >= 3, "no verdict")
        sys.exit(bool(wrong))
    finally:
        gateway.kill()
