"""promises.md, rule 4: "One lost disk in each region needs no operator." failures.md: a node that cannot update its note "steps aside".
open-bugs.md allows a wait only if that node alone has the shard's last entry.

An idle cluster loses power. Two machines of nine, in different regions, boot with the disks under their notes read-only. All nine data folders
are sound. The other seven nodes must serve. With --control those two machines instead lose their data disks and their notes altogether.
With --lost only the second does. With --each there is one read-only note in each region."""
from lib.folders import *

NODES = ["west-1", "east-1"] + ["eu-1"] * ("--each" in sys.argv)


def mount(c, n, options):
    subprocess.run(["mount", *options.split(), f"{c.machine[n]}/cache"], check=True)


def prepare(c):
    for n in NODES:
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        mount(c, n, "-t tmpfs none")


def refused():
    with contextlib.suppress(OSError):
        return sum(reply != "1" for reply in c.conn("eu-2").pipeline([("GET", f"key{i}") for i in range(100)]))
    return 100


with site(prepare, shards=3) as c:
    c.conn("eu-2").load(("SET", f"key{i}", 1) for i in range(100))
    time.sleep(3)
    c.kill(*c.names()), c.reboot(*c.names())
    for n in NODES:
        if "--control" in sys.argv or "--lost" in sys.argv and n != NODES[0]:
            c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        else:
            mount(c, n, "-o remount,ro")
    c.start(*c.names())
    say("all served after", served := c.wait(lambda: not refused(), 40), "\n" + c.status("eu-2")[1])
    need(served, f"{refused()} of eu's 100 users are still refused")
