"""promises.md: all nodes may lose power at once. Status: "restart each node on that folder and on its last machine, which loses nothing".

The power fails. The machines boot with the disk under their notes read-only, as a system disk may after a crash. The data folders are untouched.
The operator makes it writable, and restarts the nodes as status says. The cluster must serve, without an order that gives up data.
With --control the disks are made writable before the nodes start."""
from lib.folders import *


def mount(c, options):
    for n in c.names():
        subprocess.run(["mount", *options.split(), f"{c.machine[n]}/cache"], check=True)


def prepare(c):
    for n in c.names():
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
    mount(c, "-t tmpfs none")


def served():
    with contextlib.suppress(OSError):
        return c.conn("west-1")("GET", "balance") == "100"


with site(prepare, shards=1, regions=("west", "east")) as c:
    c.conn("west-1").load([("SET", "balance", 100)])
    time.sleep(5)
    c.kill(*c.names()), c.reboot(*c.names())
    mount(c, "-o remount,rw" if "--control" in sys.argv else "-o remount,ro")
    c.start(*c.names())
    say("served after the boot:", c.wait(served, 12), c.status()[1])
    mount(c, "-o remount,rw")
    time.sleep(3)
    c.stop(*c.names()), c.start(*c.names())
    say("served after the mend and a restart:", back := c.wait(served, 20), c.status()[1])
    sys.exit(not back)
