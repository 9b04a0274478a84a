"""failures.md: on SIGTERM a node "finishes the calls that it has", and "clients of other nodes see no error".

A client of one node of eu-north writes a key whose home is us-west. The write waits there for half a second, behind the same user's expensive ones.
Meanwhile another node, the cell's leader, gets a SIGTERM. With --control it gets none."""
from lib.dev import *

TRIES, failed = 5, 0
with cluster("--shards", "1") as c:
    leads = lambda i: json.loads(c.conn("eu-north", i)("HS.ADMIN", "STATUS"))["cells"][0]["leads"]
    home, key, expensive = c.conn("us-west"), "balance{us-west/u}", ("LREM", "list{us-west/u}", 0, "absent")
    home.load([("HS.MOVE", key, "us-west", "PIN"), *(("RPUSH", expensive[1], *range(5000)) for _ in range(16))], 1)
    expensives = [expensive] * round(750 / (timed_ms(lambda: home.pipeline([expensive] * 200))[1] / 200))
    for attempt in range(TRIES):
        c.await_ready()
        old = next(filter(leads, range(3)))
        node, writer = c.nodes("eu-north")[old], c.conn("eu-north", (old + 1) % 3)
        threading.Thread(target=home.pipeline, args=[expensives]).start()
        if "--control" not in sys.argv:
            threading.Timer(0.05, os.kill, [node["pid"], signal.SIGTERM]).start()
        reply, ms = timed_ms(lambda: writer("SET", key, attempt))
        print(f"{reply}, after {ms:.0f} ms", flush=True)
        failed += reply != "OK"
        time.sleep(1.5)
        c.fault("kill", node["name"])
        c.fault("start", node["name"])
        time.sleep(4.5)
print(f"{failed} of {TRIES} writes through another node failed")
sys.exit(failed > 0)
