"""feeds.md: "Every confirmed write is in the feed... The only exception is a gap, which gives an error." A lost group that is created again with RESUME
gets GAP.

A consumer stops. 20 orders are confirmed. The feed is dropped, and created again with SNAPSHOT. The consumer returns only when the snapshot is older
than RETAIN. It must get the orders, or GAP. With --control the new feed has no SNAPSHOT."""
from lib.backups import *

KEY, CREATE = "feed:{orders:0}", "HS.FEED CREATE orders MATCH order:* STREAMS 1 RETAIN 5".split()
with real(shards=1, regions=("west", "east")) as c:
    do = lambda *words: ask(c, "west-1", *words)
    do(*CREATE), do("XGROUP", "CREATE", KEY, "mail", 0, "RESUME")
    c.conn("west-1").load(("SET", "order:{u%d}" % i, "paid") for i in range(20))
    do("HS.FEED", "DROP", "orders"), do(*CREATE, *["SNAPSHOT"] * (not control))
    need(control or c.wait(lambda: do("XLEN", KEY) == 20, 20), "the trial is void: no snapshot")
    need(c.wait(lambda: do("XLEN", KEY) == 0, 150), "the trial is void: nothing expires")
    do("XGROUP", "CREATE", KEY, "mail", 0, "RESUME"), do("SET", "order:{late}", "paid"), time.sleep(1.5)
    print(got := c.conn("west-1")("XREADGROUP", "GROUP", "mail", "worker", "STREAMS", KEY, ">"))
    need(str(got).startswith("GAP") or str(got).count("paid") == 21, f"no GAP, and {str(got).count('paid')} of 21 orders")
