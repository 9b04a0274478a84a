"""sends.md: "Erasing a sender deletes their stream, and a send that fails after that is listed with `erased`".

The clocks of us-west are 0.8 s fast, which the cluster accepts. Users make a send there that will fail, move to us-east, and are erased.
The failure must not bring their values back. With --control the clocks are right."""
from lib.dev import *
from lib.wall_clock import set_clock

with cluster("--shards", "2") as c:
    for node in c.nodes("us-west"):
        set_clock(node["pid"], 0 if "--control" in sys.argv else 0.8)
    time.sleep(8)
    west, east, users = c.conn("us-west"), c.conn("us-east"), [f"{{us-west/ann{i}}}" for i in range(5)]
    east.load([("SET", "{eu-north/bob}", "no hash")])
    for user in users:
        west.load([("HS.DO", user, "RUN", 5, "HS.SEND", "HSET", "{eu-north/bob}", "card", "secret")])
        west.load([("HS.MOVE", user, "us-east")]), east.load([("HS.ERASE", user)])
    until_answered(lambda: east("XLEN", "homestead:send-errors") == len(users) or Error(), 20, "the trial is void: the sends have not failed")
    left = until_answered(lambda: east.pipeline([("XRANGE", f"homestead:send-errors:{user}", "-", "+") for user in users]), 20, "no read")
    need("secret" not in str(left), f"{sum(map(bool, left))} of {len(users)} erased users have their values again: {left}")
