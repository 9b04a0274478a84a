"""erasing.md: at once, "the tag can be used again". feeds.md: only the user's "earlier entries then read as del".

A user is erased and written again, in one transaction. All nodes then come back on copies of their disks, and the operator follows status.
That has the stream told of all erasures again. It must still give the new value. With --control the write comes a second after the erasure."""
from lib.folders import *

STREAM, KEY = "feed:{orders:0}", "order:{west/ann}"
with site(regions=("west", "east"), shards=1) as c:
    door, nodes = c.names()[0], c.names()
    ask = lambda *words: until_answered(lambda: c.conn(door)(*words), 40, f"{words[0]} was refused")
    entries = lambda: str(ask("XRANGE", STREAM, "-", "+"))
    ask("HS.FEED", "CREATE", "orders", "MATCH", "order:*", "STREAMS", 1), ask("SET", KEY, "secret")
    if "--control" in sys.argv:
        ask("HS.ERASE", KEY), time.sleep(1), ask("SET", KEY, "anew")
    else:
        ask("HS.DO", KEY, "RUN", 2, "HS.ERASE", KEY, 3, "SET", KEY, "anew")
    need(c.wait(lambda: "anew" in entries(), 10), "the trial is void: the feed lacks the write")
    last = ask("XREVRANGE", STREAM, "+", "-", "COUNT", 1)[0][0]
    time.sleep(2), c.kill(*nodes)
    disks = {n: c.new_disk(n, copy_of=c.disk[n]) for n in nodes}
    c.reboot(*nodes), c.disk.update(disks), c.start(*nodes)

    def healthy():
        failed, text = c.status(door)
        for words in c.advised(text) if "last served from" in text else ():
            say(*words[:2], "->", c.order(words)[:100])
        return not failed

    need(c.wait(healthy, 90), "the trial is void: not healthy after the orders: " + c.status(door)[1])
    need(c.wait(lambda: str(c.conn(door)("XREAD", "STREAMS", STREAM, last)).startswith("GAP"), 30), "the trial is void: the feed was not repaired")
    time.sleep(8)
    say("the key is", ask("GET", KEY), "and the feed has", now := entries())
    need("anew" in now and "secret" not in now, "FAIL: the feed hides a write from after the erasure, or shows one from before")
