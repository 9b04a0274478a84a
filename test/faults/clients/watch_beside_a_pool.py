"""WATCH on one connection, then GET on another, then EXEC, is safe on Valkey. Here WATCH can record a newer version than the later GET shows,
so EXEC passes and overwrites a confirmed deposit. Both connections are in us-west: one to a gateway, whose links to the region's nodes are
cut, and one to a node. Accounts are pinned in eu-north, which deposits 1 a few times a second. us-west reads each balance and stores it again.
Needs root and nft. --control cuts nothing. --same reads on the watching connection."""
from lib.real import *
import random

isolate("-n")
with cluster("--port", "0", "--memory", "128MiB") as c, contextlib.ExitStack() as undo:
    process = subprocess.Popen([c.binary, "gateway", "--config", f"{c.dir}/gateway-us-west.toml"], stderr=subprocess.DEVNULL, group=4242)
    undo.callback(process.kill)
    gateway = next(g["addr"] for g in json.load(open(c.file))["gateways"] if g["region"] == "us-west")
    keys = [f"balance:{{eu-north/u{i}}}" for i in range(96)]
    until_answered(lambda: Conn(gateway).pipeline([x for k in keys for x in (("SET", k, 0), ("HS.MOVE", k, "eu-north", "PIN"))]), 20, "no gateway")
    if "--control" not in sys.argv:
        ports = ", ".join(n["peer"].split(":")[1] for n in c.nodes("us-west"))
        subprocess.run(["nft", f"add table ip t; add chain ip t c {{ type filter hook output priority 0; }}; add rule ip t c meta skgid 4242 th dport {{ {ports} }} drop"], check=True)
    time.sleep(4)
    end, deposits, doubts, stores = time.monotonic() + 40, dict.fromkeys(keys, 0), set(), []

    def deposit(key):
        conn = c.conn("eu-north")
        while time.monotonic() < end:
            if isinstance(conn("INCR", key), Error):
                doubts.add(key)
            deposits[key] += 1
            time.sleep(random.uniform(0.1, 0.8))

    def store_again(key):
        watcher = Conn(gateway)
        pooled = watcher if "--same" in sys.argv else c.conn("us-west", 1)
        while time.monotonic() < end:
            if watcher("WATCH", key) == "OK" and not isinstance(balance := pooled("GET", key), Error):
                stores.append(watcher.pipeline([("MULTI",), ("SET", key, balance), ("EXEC",)])[-1])
            watcher("UNWATCH")

    threads = [threading.Thread(target=f, args=(k,)) for k in keys for f in (deposit, store_again)]
    [t.start() for t in threads], [t.join() for t in threads]
    lost = sum(deposits[k] - int(c.conn("eu-north").do(k, ("GET", k), options=("READ", "strong"))[1][0]) for k in keys if k not in doubts)
    print(f"{stores.count(['OK'])} of {len(stores)} watched transactions passed; {lost} of {sum(deposits.values())} confirmed deposits were overwritten")
    sys.exit(lost > 0)
