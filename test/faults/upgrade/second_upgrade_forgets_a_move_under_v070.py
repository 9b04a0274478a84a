"""upgrading.md: "To go back, repeat those steps with the old program." promises.md 1: "Every node may lose power at once", and rule 4 lets only missing folders need an operator.

A cluster of v0.7.0 is upgraded, and goes back. Under v0.7.0, each node in turn moves to a new machine, with no order. The operator then installs the new
program again, and the power fails before the nodes have been restarted. All folders are sound, and on the machines and with the notes that they last served with.
They must serve. With --control the cluster never tried the new program before."""
from lib.folders import *


def prepare(c):
    global new, old
    new, old = c.binary, build(c.dir, "0afbe02d")
    c.binary = old


def roll(binary, machine):
    for n in c.names():
        c.stop(n), c.reboot(n)
        c.machine[n] = machine(n)
        c.start(n, binary=binary)
        need(c.ready(n), "the trial is void")
    need(c.healthy("west-1"), "the trial is void")


with site(prepare, shards=2) as c:
    c.conn("west-1").load(("SET", f"key{i}", 1) for i in range(100))
    if "--control" not in sys.argv:
        roll(new, c.machine.get), roll(old, c.machine.get)
    roll(old, c.new_machine)
    time.sleep(2)
    c.kill(*c.names()), c.reboot(*c.names()), c.start(*c.names())
    need(c.healthy("west-1", 30), "the trial is void: v0.7.0 itself does not count the folders")
    time.sleep(2)
    c.kill(*c.names()), c.reboot(*c.names()), c.start(*c.names(), binary=new)
    say("healthy after", healthy := c.healthy("west-1", 30, binary=new), "\n" + c.run("west-1", "status", binary=new)[1])
    need(healthy, "sound folders wait for declare-lost")
