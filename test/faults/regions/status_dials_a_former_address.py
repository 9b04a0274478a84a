"""A node is given another address, and restarted. The others have yet to be, and so have the former one in their files.
Status must find it, whichever node is asked. With --control its address stays."""
from lib.folders import *

with site(shards=1) as c:
    c.stop("west-3")
    if "--control" not in sys.argv:
        c.ports["west-3"] = 15200
    c.init()
    c.start("west-3")
    need(c.ready("west-3"), "the trial is void: the node is not ready")
    for at in "west-1", "west-3", "eu-1":
        need(c.healthy(at, 20), c.status(at)[1])
