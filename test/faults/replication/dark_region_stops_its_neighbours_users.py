"""When a region goes dark, users who are homed elsewhere are never refused.

A burst in us-west leaves Europe behind in that lane, as the links across the Atlantic are thin. One new user signs up through us-east;
the name happens to hash to us-west's lane, so the first write hands the partition over. Then us-west is killed. Twelve users of us-east, who have never been anywhere else, keep writing small values at home.
With --control that user signs up through us-west."""
from lib.dev import *

with cluster("--port", "0", "--shards", "1", "--memory", "128MiB") as c:
    c.await_ready()
    keys = [f"n{{us-east/u{i}}}" for i in range(12)]
    west, east = c.conn("us-west"), c.conn("us-east")
    east.load(("SET", k, 0) for k in keys)
    newcomer = next(k for i in range(99) if west.home(k := "n{new%d}" % i)["lane"] == "us-west")
    for a in REGIONS[:2]:
        for b in REGIONS[2:]:
            c.fault("cap", a, b, "1MB")
    west.load((("SET", f"bulk{{us-west/b{i}}}", os.urandom(5000).hex()) for i in range(4000)), 100)  # 40 MB
    door = west if "--control" in sys.argv else east
    for _ in range(3):
        until_answered(lambda: door("INCR", newcomer), 5, "the newcomer was refused")
    print("the newcomer's home:", east.home(newcomer)["region"])
    need(not any(isinstance(r, Error) for r in east.pipeline([("INCR", k) for k in keys])), "refused before the kill")
    c.fault("kill", "us-west")
    began, refused, asked, causes, last, worst = time.monotonic(), 0, 0, set(), 0, 0
    while time.monotonic() - began < max(10, last + 3) and last < 90:
        replies, ms = timed_ms(lambda: east.pipeline([("INCR", k) for k in keys]))
        asked, worst = asked + len(keys), max(worst, ms)
        if errors := [r for r in replies if isinstance(r, Error)]:
            refused, causes, last = refused + len(errors), causes | set(errors), time.monotonic() - began
        time.sleep(0.05)
    print(*causes, sep="\n")
    print(f"{refused} of {asked} writes of us-east's own users failed, for {last:.0f} s; the slowest took {worst:.0f} ms")
    sys.exit(refused > 0)
