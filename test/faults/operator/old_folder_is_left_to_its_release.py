"""One node of a v0.2.0 cluster is upgraded, as that release's manual says. It must say what to do, and leave its folder to that release."""
from lib.real import *

with real("84b0eaa") as c:
    c.stop("west-1")
    c.start("west-1", binary=build(c.dir))
    need(c.procs["west-1"].wait(20) and "restore-folders --in-place" in open(f"{c.dir}/west-1.log").read(), "the node did not name the command")
    c.start("west-1")
    need(c.ready("west-1"), "the old release did not come back")
