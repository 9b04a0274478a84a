"""Each node has `store` on a volume of its own, as storage.md allows. After a clean stop of the cluster, those are not mounted.
The shards refuse requests, and status says: "stop every node, and then put back their folders". The operator does just that.
--log: it is `log` that is on the volume. The nodes then serve from their checkpoints at once, although every mark shows the loss.
--control: the volumes are there at the first start."""
from lib.real import *

with real(regions=("west", "east"), shards=2) as c:
    conn = c.conn("west-1")
    conn.load((("SET", f"old{i % 50}:{{west/u{i % 50}}}", os.urandom(25_000).hex()) for i in range(3000)), batch=10)  # so the log no longer begins at its first entry
    time.sleep(3)
    keys = [f"balance:{{{region}/u{i}}}" for region in c.regions for i in range(100)]
    conn.load(("SET", k, 800) for k in keys)
    time.sleep(2)
    c.stop(*c.names())

    missing = [] if "--control" in sys.argv else [c.data(n) + ("/log" if "--log" in sys.argv else "/store") for n in c.names()]
    for store in missing:
        os.rename(store, store + ".volume")
        os.mkdir(store)
    c.start(*c.names())
    time.sleep(8)
    status = c.run("west-1", "status")[1]
    need(not missing or "--log" in sys.argv or re.search("stop every node, and then put back their folders|its store, .* mount or put back its own", status), "status gave other advice:\n" + status)
    c.stop(*c.names())
    for store in missing:
        shutil.rmtree(store)
        os.rename(store + ".volume", store)
    c.start(*c.names())

    healthy = c.healthy("west-1", 30)
    got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    figure = f"with every volume back, status is {'healthy' if healthy else 'not healthy'}, and {got.count(None)} of {len(keys)} confirmed balances read as absent"
    need(healthy and got.count("800") == len(keys), figure)
    print(figure)
