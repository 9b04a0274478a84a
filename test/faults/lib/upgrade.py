"""An upgrade beside a gateway named door, which runs v0.6.0."""
from lib.real import *


def finish_beside_old_gateway(c, old):
    """The order is refused while that gateway runs. So the operator stops it, and starts it again afterwards."""
    if "--control" not in sys.argv:
        need(c.wait(lambda: "as the gateways at" in c.run("west-1", "finish-upgrade")[1], 60), "finish-upgrade does not name the old gateway")
        c.stop("door")
    need(c.wait(lambda: c.run("west-1", "finish-upgrade")[0] == 0, 60), "the trial is void: the upgrade was not finished")
    if "--control" not in sys.argv:
        c.start("door", binary=old)
        need(c.wait(lambda: "Upgrade or stop the gateways" in c.run("west-1", "status")[1], 20), "status does not name the old gateway")


def confirm_move(c):
    """Status is not healthy while that gateway runs, so this waits for the nodes."""
    def moved():
        c.confirm_move("west-1", 1)
        return all(c.ready(name, 0.1) for name in c.names())
    need(c.wait(moved, 60), "the trial is void: the nodes are not ready")
