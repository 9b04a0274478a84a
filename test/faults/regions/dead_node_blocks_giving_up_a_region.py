"""Every node lists a region that has not been added. One node of another region dies, and the operator gives the new region up.
No node needs a restart, so `regions remove` must work, as it does for a member. With --control no node dies."""
from lib.folders import *

with site(shards=1) as c:
    old = c.names()
    c.regions["asia"] = ["asia-1", "asia-2", "asia-3"]
    c.init()
    c.start(*c.regions["asia"])
    for i in range(3):
        c.stop(*old[i::3])
        c.start(*old[i::3])
        need(c.healthy("west-1", 60), "the trial is void: the cluster is not healthy")
    time.sleep(8)
    if "--control" not in sys.argv:
        c.kill("eu-3")
    time.sleep(3)
    failed, said = c.run("west-1", "regions", "remove", "asia")
    print(said)
    need(not failed, "the region cannot be given up")
