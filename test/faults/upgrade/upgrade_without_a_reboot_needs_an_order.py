"""promises.md, rule 4, and upgrading.md: only regions that *reboot* as they leave v0.6.0 wait for declare-lost.

A young, idle cluster of v0.6.0 is stopped with SIGTERM, and started with the new program on the same folders and machines. Nothing reboots,
so all marks vouch. It must serve without an order. With --control the nodes are first upgraded one at a time.
About one cluster in three fails, so it tries eight."""
from lib.folders import *

new = None


def prepare(c):
    global new
    new, c.binary = c.binary, build(c.dir, "ae48f48")


for _ in range(8):
    with site(prepare, shards=16) as c:
        c.conn("west-1").load(("SET", f"key{i}", i) for i in range(200))
        time.sleep(3)
        for n in c.names() if "--control" in sys.argv else ():
            c.stop(n), c.start(n, binary=new)
            need(c.ready(n), "the trial is void")
        c.stop(*c.names())
        c.binary = new
        c.start(*c.names())
        say("healthy after", healthy := c.healthy("west-1", 25), "\n" + c.status()[1])
        say("replicas that forgot:", {n: open(f"{c.dir}/{n}.log").read().count("has not served since") for n in c.names()})
        need(healthy, "sound folders, whose marks vouch for them, wait for declare-lost")
