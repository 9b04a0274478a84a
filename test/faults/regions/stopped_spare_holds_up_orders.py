"""A node is replaced, and stopped once it is on standby, as the manual says. The operator then adds a region.
That must not be refused for the sake of the stopped node. With --control the node keeps running."""
from lib.folders import *

with site(shards=1) as c:
    c.regions["west"].append("west-4")
    c.init()
    c.start("west-4")
    failed, said = c.run("west-1", "nodes", "replace", "west-3", "west-4")
    need(not failed, f"the trial is void: {said}")
    if "--control" not in sys.argv:
        c.stop("west-3")
        c.regions["west"].remove("west-3")
    c.regions["asia"] = ["asia-1", "asia-2", "asia-3"]
    c.init()
    c.start(*c.regions["asia"])
    failed, said = c.run("west-1", "regions", "add", "asia", timeout=200)
    print(said)
    need(not failed, "the region cannot be added")
