"""As two_snapshots_hide_missing_folders.py, but on the two machines with snapshots the disk of the user's cache is full, and stays so.
A note that still cannot be saved after a reboot must vouch for no folder. With --control those disks have room."""
from lib.folders import *

one, two, three = ([f"west-{i}", f"east-{i}"] for i in (1, 2, 3))
keys = [f"balance{{{region}/u{i}}}" for region in ("west", "east") for i in range(10)]


def balances():
    with contextlib.suppress(OSError):
        return [b for b in c.conn("west-2").pipeline([("GET", k) for k in keys]) if not isinstance(b, Error)]
    return []


def small_caches(c):
    for n in three:
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256k", "none", f"{c.machine[n]}/cache"], check=True)


with site(small_caches, shards=1) as c:
    c.conn("west-1").load(("SET", k, "old") for k in keys)
    time.sleep(1)
    for n in () if "--control" in sys.argv else three * 3:
        subprocess.run(f"cat /dev/zero >> {c.machine[n]}/cache/other", shell=True, stderr=subprocess.DEVNULL)
    time.sleep(2)
    snapshots = {}
    for n in three:
        c.procs[n].send_signal(signal.SIGSTOP)
        snapshots[n] = c.new_disk(n, c.disk[n])
        c.procs[n].send_signal(signal.SIGCONT)
    time.sleep(6)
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
