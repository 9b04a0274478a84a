"""All nodes stop cleanly, a bit flips in their notes, and they start again on their own folders. No machine reboots in between.
That must need no order.
--control flips nothing.  --two damages only two notes in each region.  --cleared deletes the notes.  --rebooted: the notes are from an earlier boot."""
from lib.folders import *

with site(shards=1) as c:
    if "--rebooted" in sys.argv:
        c.stop(*c.names()), c.reboot(*c.names()), c.start(*c.names())
        need(c.healthy("west-1", 60), "the trial is void")
    c.conn("west-1").load([("SET", "k", "v")])
    time.sleep(3)
    c.stop(*c.names())
    for n in [] if "--control" in sys.argv else [n for names in c.regions.values() for n in names[:2 if "--two" in sys.argv else 3]]:
        path, = glob.glob(c.machine[n] + "/cache/homestead/rosters/*")
        note = bytearray(open(path, "rb").read())
        note[note.index(b"shard 0,") + 2] ^= 64
        os.remove(path) if "--cleared" in sys.argv else open(path, "wb").write(note)
    c.start(*c.names())
    say("healthy after", healthy := c.healthy("west-1", 25))
    need(healthy and c.conn("west-1")("GET", "k") == "v", c.status()[1])
