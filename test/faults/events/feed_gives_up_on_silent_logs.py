"""A bulk load leaves a feed behind. us-east and us-west lose their disks in turn, and recover. Europe's six logs have every change. Europe
then loses power for 40 s. The relay in us-east takes that silence for proof that no log has the changes, and readers get GAP.
With --control the power is back after 10 s."""
from lib.dev import *

STREAM, CHANGES, AMERICA, EUROPE = "feed:{f:0}", 10_000, ["us-east", "us-west"], REGIONS[2:]
with cluster("--memory", "256MiB", "--shards", "1") as c:
    ask = lambda *words: until_answered(lambda: c.conn("eu-north")(*words), 60, "the trial is void")
    run = lambda region, verb: subprocess.run([c.binary, verb, "--addr", c.nodes(region)[0]["addr"]], capture_output=True, text=True).stdout
    ask("HS.FEED", "CREATE", "f", "MATCH", "order:*", "STREAMS", 1), ask("HS.MOVE", STREAM, "eu-north")
    c.conn("eu-north").load((("SET", "order:{u%d}" % (i % 500), str(i).ljust(10_000)) for i in range(CHANGES)), 300)
    first = ask("XRANGE", STREAM, "-", "+", "COUNT", 1)[0][0]
    for region in AMERICA:
        c.fault("wipe", region), time.sleep(2), c.fault("start", region)
        until_answered(lambda: "is healthy" in run("eu-north", "status") or Error(), 60, "the trial is void: no recovery")
    ask("HS.MOVE", STREAM, "us-west")  # or else the gap waits for Europe, and comes only in some runs
    need(ask("XLEN", STREAM) < CHANGES, "the trial is void: the feed has caught up")
    c.fault("power-off", *EUROPE), time.sleep(10 if "--control" in sys.argv else 40), c.fault("start", *EUROPE)
    time.sleep(15)
    for region in AMERICA:  # where the feed would crawl: see feed_crawls_after_a_lost_disk.py
        run(region, "drain")
    time.sleep(25)
    length, reply = ask("XLEN", STREAM), c.conn("eu-north")("XREAD", "COUNT", 1, "STREAMS", STREAM, first)
    print(f"the feed has {length} of {CHANGES} changes; a reader gets", reply[:40] if isinstance(reply, Error) else "the next")
    sys.exit(length < CHANGES or isinstance(reply, Error))
