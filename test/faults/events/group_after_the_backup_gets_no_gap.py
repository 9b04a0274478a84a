"""feeds.md: a reader gets GAP if its group is missing, and it creates that with RESUME.

A feed is backed up, and only then gets a group. The backup fills a new cluster, which takes a write before the feed is created again.
The group must be told of that. With --control the group is older than the backup."""
from lib.backups import *

stream, feed = "feed:{orders:0}", ("HS.FEED", "CREATE", "orders", "MATCH", "order:*", "STREAMS", 1)
resume = lambda c: ask(c, "west-1", "XGROUP", "CREATE", stream, "mail", 0, "RESUME")
with tempfile.TemporaryDirectory() as folder:
    with real(shards=1, regions=("west", "east")) as c:
        ask(c, "west-1", *feed), control and resume(c)
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", folder_bucket(folder))[0] == 0, "the trial is void: no backup")
        control or resume(c)
    with real(shards=1, regions=("west", "east")) as c:
        need(c.run("west-1", "restore", "--from", f"file://{folder}")[0] == 0, "the trial is void: no restore")
        ask(c, "west-1", "SET", "order:{ann}", "missed"), ask(c, "west-1", *feed), resume(c)
        reply = c.conn("west-1")("XREADGROUP", "GROUP", "mail", "worker", "STREAMS", stream, ">")
        need(str(reply).startswith("GAP"), f"the group reads {reply}")
