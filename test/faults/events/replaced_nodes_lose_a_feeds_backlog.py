"""A feed has a backlog after a bulk load, and the operator replaces the nodes of both regions with `nodes replace`. Nothing fails,
no log outgrows kept_log, and the old nodes keep running. The feed must deliver every write. With --control no node is replaced."""
from lib.wires import *

WRITERS, ROUNDS, KEYS = 4, 150, 12
with wired(regions=("us-east", "eu-north"), shards=2) as c:
    for region in c.regions:
        c.regions[region] += [f"{region}-{i}" for i in (4, 5, 6)]
    c.init()
    c.start(*[n for n in c.names() if n not in c.procs])
    conn, streams = c.conn("us-east-1"), ["feed:{f:0}", "feed:{f:1}"]
    need(conn("HS.FEED", "CREATE", "f", "MATCH", "order*", "STREAMS", 2) == "OK", "the trial is void: no feed")
    for stream in streams:
        conn("HS.MOVE", stream, "eu-north", "PIN")

    def together(work, items):
        threads = [threading.Thread(target=work, args=(item,)) for item in items]
        [t.start() for t in threads], [t.join() for t in threads]

    def write(user):
        conn = c.conn("us-east-1")
        for i in range(ROUNDS):
            until_answered(lambda: conn.pipeline([("SET", f"order{j}:{{f{user}}}", f"{i:06}" + "a" * 60000) for j in range(KEYS)]), 100, "the trial is void: refused")

    delivered = lambda: sum(until_answered(lambda: c.conn("us-east-4").pipeline([("XLEN", s) for s in streams]), 30, "no answer"))
    together(write, range(WRITERS))
    total = WRITERS * ROUNDS * KEYS
    print(f"{total} writes are confirmed, and the feed has {delivered()}")
    if "--control" not in sys.argv:
        together(lambda a: print(a, "exit", c.run(f"{a[0]}-4", "nodes", "replace", f"{a[0]}-{a[1]}", f"{a[0]}-{a[1] + 3}")[0]), [(r, i) for r in c.regions for i in (1, 2, 3)])
    c.wait(lambda: delivered() >= total or c.logged("the feeds have a gap"), 150)
    time.sleep(3)
    last = [c.conn("us-east-4")("XREVRANGE", s, "+", "-", "COUNT", 1)[0][0] for s in streams]
    replies = [c.conn("us-east-4")("XREAD", "COUNT", 1, "STREAMS", s, i) for s, i in zip(streams, last)]
    print(f"the feed has {delivered()} of {total}; a reader at its end gets {replies}")
    need(delivered() >= total, "the feed has lost confirmed writes")
