"""One node's wall clock is set an hour ahead, and a session begins there at once. Its token takes that date. The session writes two
users, 4 s apart. Two regions are then lost with those writes, and declared lost. The token must get BADTOKEN, and reads the older value.
With --control no clock is set."""
from lib.dev import *
from lib.wall_clock import set_clock

with cluster("--memory", "256MiB", "--shards", "2") as c:
    c.await_ready()
    node, k = c.nodes("us-west")[0], c.conn("us-west")
    keys = ["balance:{us-west/u%d}" % i for i in range(40)]
    a, b = (next(key for key in keys if k("CLUSTER", "KEYSLOT", key) // 8192 == shard) for shard in (0, 1))
    until_answered(lambda: k("SET", a, "old"), 20, "the trial is void: no write")
    time.sleep(2)
    if "--control" not in sys.argv:
        set_clock(node["pid"], 3600)
    time.sleep(0.02)
    token = until_answered(lambda: k.do(a, ("GET", a), options=("SESSION", "")), 10, "the trial is void: no session")[0]
    time.sleep(1)
    print("a second later, TIME is off by %.1f s" % (int(k("TIME")[0]) - time.time()))
    if "--control" not in sys.argv:
        set_clock(node["pid"], 0)
    time.sleep(3)
    for near in REGIONS[:2]:
        for far in REGIONS[2:]:
            c.fault("cut", near, far)
    for key, pause in (a, 4), (b, 0):
        token = until_answered(lambda: k.do(key, ("SET", key, "new"), options=("SESSION", token)), 10, "the trial is void: no write")[0]
        time.sleep(pause)
    c.fault("wipe", *REGIONS[:2]), c.fault("heal"), c.fault("start", *REGIONS[:2])
    run = lambda region, *words: subprocess.run([c.binary, *words, "--addr", c.nodes(region)[0]["addr"]], capture_output=True).returncode
    end = time.monotonic() + 90
    while run("us-west", "status"):
        need(time.monotonic() < end, "the trial is void: no recovery")
        time.sleep(1)
        for region in REGIONS[:2]:
            run(region, "declare-lost", region)
    replies = [c.conn(region).do(a, ("GET", a), options=("SESSION", token)) for region in REGIONS]
    print("the session wrote 'new', and reads", [r[:8] if isinstance(r, Error) else r[1] for r in replies])
    sys.exit(not all(isinstance(r, Error) for r in replies))
