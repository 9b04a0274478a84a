"""erasing.md: a send that is on its way to the user fails, as does one in the next 2 s.

The clocks of us-west are 0.8 s fast, which the cluster accepts. A send from there is followed by its receiver's erasure in us-east, and must leave
no key. An erasure there is followed, after those 2 s and the clocks' difference, by a send from us-east,
which must arrive. With --control the clocks are right."""
from lib.dev import *
from lib.wall_clock import set_clock

with cluster("--shards", "2") as c:
    for node in c.nodes("us-west"):
        set_clock(node["pid"], 0 if "--control" in sys.argv else 0.8)
    time.sleep(8)
    west, east = c.conn("us-west"), c.conn("us-east")
    gone, back = [f"{{us-east/gone{i}}}" for i in range(5)], [f"{{us-west/back{i}}}" for i in range(5)]
    for key in gone:
        west.load([("HS.DO", "{us-west/ann}", "RUN", 4, "HS.SEND", "SET", key, "secret")]), east.load([("HS.ERASE", key)])
    west.load(("HS.ERASE", key) for key in back), time.sleep(3)
    for key in back:
        east.load([("HS.DO", "{us-east/bob}", "RUN", 4, "HS.SEND", "SET", key, "welcome")])
    time.sleep(6)
    revived, arrived = (until_answered(lambda: east("EXISTS", *keys), 20, "no read") for keys in (gone, back))
    need(revived == 0 and arrived == 5, f"{revived} of 5 erased users have a key again, and {arrived} of 5 later sends have arrived")
