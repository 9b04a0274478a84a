"""promises.md 1: "Every node may lose power at once." Rule 4: sound folders on their own machines need no operator.

The volume under each node's note is unmounted for two seconds and mounted again, one machine at a time, while the nodes run. They go on, keep
their notes up to date, and status is healthy. Later the power fails. The cluster must come back without an order.
With --stop it is only stopped with SIGTERM and started, without a reboot. With --control no volume is unmounted."""
from lib.folders import *


def sh(command):
    subprocess.run(command, shell=True, check=True)


def prepare(c):
    for n in c.names():
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        sh(f"cd {c.machine[n]}; mkdir volume; mount --bind volume cache")


def refused():
    with contextlib.suppress(OSError):
        return sum(reply != "2" for reply in c.conn("west-1").pipeline([("GET", f"key{i}") for i in range(100)]))
    return 100


def notes():
    return [open(p).read() for n in c.names() for p in glob.glob(f"{c.machine[n]}/volume/homestead/rosters/*")]


with site(prepare, shards=2) as c:
    c.conn("west-1").load(("SET", f"key{i}", 1) for i in range(100))
    for n in () if "--control" in sys.argv else c.names():
        m = c.machine[n]
        sh(f"nsenter -m -t {c.procs[n].pid} sh -ec 'umount -l {m}/cache; sleep 2; mount --bind {m}/volume {m}/cache'")
    time.sleep(3)
    before = notes()
    c.conn("west-1").load(("SET", f"key{i}", 2) for i in range(100))
    time.sleep(3)
    failed, status = c.status()
    say("notes that are kept up to date:", sum(a != b for a, b in zip(before, notes())), "healthy:", not failed, "warns:", "XDG" in status)
    if "--stop" in sys.argv:
        c.stop(*c.names())
    else:
        c.kill(*c.names()), c.reboot(*c.names())
    c.start(*c.names())
    say("all served after", served := c.wait(lambda: not refused(), 30), "\n" + c.status()[1])
    need(served, "sound folders beside their up-to-date notes wait for declare-lost")
