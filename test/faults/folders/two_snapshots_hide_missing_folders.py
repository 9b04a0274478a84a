"""Four nodes hold some writes. After a power cut, two of them, one in each region, start on disk snapshots from their latest run.
The other two start without their folders, which are whole. The promises assume only that not all four start on snapshots.
The shard must wait, but it serves the balances from before.

With --control the snapshots are from the run before."""
from lib.folders import *

one, two, three = ([f"west-{i}", f"east-{i}"] for i in (1, 2, 3))
keys = [f"balance{{{region}/u{i}}}" for region in ("west", "east") for i in range(10)]


def balances():
    with contextlib.suppress(OSError):
        return [b for b in c.conn("west-2").pipeline([("GET", k) for k in keys]) if not isinstance(b, Error)]
    return []


with site(shards=1) as c:
    c.conn("west-1").load(("SET", k, "old") for k in keys)
    time.sleep(1)
    snapshots = {}
    for n in three:
        c.procs[n].send_signal(signal.SIGSTOP)
        snapshots[n] = c.new_disk(n, c.disk[n])
        c.procs[n].send_signal(signal.SIGCONT)
    if "--control" in sys.argv:
        c.stop(*three)
        c.start(*three)
    need(c.healthy("west-1", 60), "the trial is void: the cluster is not healthy")
    c.kill(*two, *c.regions["eu"])
    c.conn("west-1").load(("SET", k, "new") for k in keys)
    time.sleep(3)

    c.kill(*c.names())
    for n in three:  # a disk's snapshot keeps the folders' inodes
        subprocess.run(f"find {c.disk[n]} ! -type d -delete; cp -a {snapshots[n]}/. {c.disk[n]}", shell=True, check=True)
    c.disk.update({n: c.new_disk(n) for n in one})
    c.reboot(*c.names())
    c.start(*c.names())
    c.wait(lambda: len(balances()) == len(keys), 15)
    say((read := balances()).count("old"), "old balances, and", len(keys) - len(read), "refusals")
    need("old" not in read, "confirmed writes are gone, with no order, while two disks have them")
