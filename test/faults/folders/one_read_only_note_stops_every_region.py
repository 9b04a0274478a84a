"""promises.md, rule 4: "One lost disk in each region needs no operator." failures.md: a node that cannot update its note "steps aside".

The power fails. One machine of nine boots with the disk under its note read-only. All nine data folders are sound. The other eight
nodes must serve. With --control that machine instead loses its data disk and its note altogether."""
from lib.folders import *

NODE = "west-1"


def mount(c, options):
    subprocess.run(["mount", *options.split(), f"{c.machine[NODE]}/cache"], check=True)


def prepare(c):
    c.machine[NODE], c.disk[NODE] = c.new_machine(NODE), c.new_disk(NODE)
    mount(c, "-t tmpfs none")


def refused():
    with contextlib.suppress(OSError):
        return sum(reply != "1" for reply in c.conn("east-2").pipeline([("GET", f"key{i}") for i in range(100)]))
    return 100


with site(prepare, shards=6) as c:
    c.conn("east-2").load(("SET", f"key{i}", 1) for i in range(100))
    time.sleep(3)
    c.kill(*c.names()), c.reboot(*c.names())
    if "--control" in sys.argv:
        c.machine[NODE], c.disk[NODE] = c.new_machine(NODE), c.new_disk(NODE)
    else:
        mount(c, "-o remount,ro")
    c.start(*c.names())
    say("all served after", served := c.wait(lambda: not refused(), 30), "\n" + c.status("east-2")[1])
    need(served, f"{refused()} of east's 100 users are still refused")
