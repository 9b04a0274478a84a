"""upgrading.md: "To go back, repeat those steps with the old program." promises.md 1: "Every node may lose power at once."

Amid an upgrade from v0.7.0, each node in turn moves to a spare machine, and later back, with no order. The operator then installs v0.7.0 again,
and the power fails before the nodes have been restarted. All folders are sound, and on the machines that they last served on.
They must serve. With --control the nodes stay on the spare machines."""
from lib.folders import *


def prepare(c):
    global new
    new, c.binary = c.binary, build(c.dir, "0afbe02d")


def roll(machine):
    for n in c.names():
        c.stop(n), c.reboot(n)
        c.machine[n] = machine(n)
        c.start(n, binary=new)
        need(c.ready(n), "the trial is void")
    need(c.healthy("west-1"), "the trial is void")


with site(prepare, shards=2) as c:
    c.conn("west-1").load(("SET", f"key{i}", 1) for i in range(100))
    first = dict(c.machine)
    roll(first.get), roll(c.new_machine), roll(c.machine.get if "--control" in sys.argv else first.get)
    time.sleep(2)
    c.kill(*c.names()), c.reboot(*c.names()), c.start(*c.names())
    say("healthy after", healthy := c.healthy("west-1", 30), "\n" + c.status()[1])
    need(healthy, "sound folders wait for declare-lost")
