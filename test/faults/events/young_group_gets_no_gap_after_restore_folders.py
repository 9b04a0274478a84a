"""feeds.md: "A restore of folders takes feeds back in time too. Every reader then gets GAP before any new entry, and should rebuild what it has kept."

A feed is created, and the folders are copied. A new group is then created, and its consumer handles an order.
The folders are restored, which undoes that order. The consumer starts again with RESUME, and must get GAP. With --control its group is older than the copy."""
from lib.backups import *

stream = "feed:{orders:0}"
with real(shards=1, regions=("west", "east")) as c:
    create = lambda *options: c.wait(lambda: c.conn("west-1")("XGROUP", "CREATE", stream, "mail", 0, *options)[:4] in ("OK", "BUSY"), 30)
    read = lambda: c.conn("west-1")("XREADGROUP", "GROUP", "mail", "worker", "BLOCK", 3000, "STREAMS", stream, ">")
    ask(c, "west-1", "HS.FEED", "CREATE", "orders", "MATCH", "order:*", "STREAMS", 1)
    control and create()
    time.sleep(2), c.stop(*c.names())
    shutil.copytree(f"{c.dir}/data", f"{c.dir}/copy")
    c.start(*c.names()), need(c.healthy("west-1", 60), "the trial is void")
    create(), ask(c, "west-1", "SET", "order:{ann}", "undone")
    need("undone" in str(first := read()), f"the trial is void: {first}")
    c.stop(*c.names())
    for n in c.names():
        shutil.rmtree(c.data(n)), os.mkdir(c.data(n))
    need((done := c.restore_folders(f"{c.dir}/copy", *c.names()))[0] == 0, f"the trial is void: {done}")
    c.start(*c.names()), need(c.healthy("west-1", 60), "the trial is void")
    ask(c, "west-1", "SET", "order:{bob}", "new"), time.sleep(3), create("RESUME")
    print("before the restore:", first, "\nafter it:", then := read())
    need(str(then).startswith("GAP"), "FAIL: the consumer is not told that the feed went back in time")
