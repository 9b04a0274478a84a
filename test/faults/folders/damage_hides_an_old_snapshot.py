"""After a power cut, a node in each of two regions starts on a disk snapshot from an earlier run, which its machine's note shows to be old.
But one bit of that snapshot's log has flipped. The node mends the log, and then passes for the latest. The other two holders of
the last writes start without their folders, which are whole. The shard must wait, but it serves the balances from before.

With --all every node starts on such a snapshot, and two in each region have a flipped bit. With --control no bit is flipped."""
from lib.folders import *

ALL = "--all" in sys.argv
one, two, three = ([f"west-{i}", f"east-{i}"] for i in (1, 2, 3))
keys = [f"balance{{{region}/u{i}}}" for region in ("west", "east") for i in range(10)]
noise = {digit: os.urandom(64) for digit in "13"}  # which is not compressed, and so can be found in the log


def balances():
    with contextlib.suppress(OSError):
        return [b for b in c.conn("west-2").pipeline([("GET", k) for k in keys]) if not isinstance(b, Error)]
    return []


def flip(name):
    for path in glob.glob(f"{c.disk[name]}/log/[0-9]*"):
        with open(path, "r+b") as f:
            if (at := f.read().find(value := noise[name[-1]])) >= 0:
                f.seek(at)
                return f.write(bytes([value[0] ^ 1]))
    need(False, "the trial is void: the log lacks the value")


with site(shards=1) as c:
    for value in noise.values():
        c.conn("west-1").load([("SET", "noise{west/u}", value.decode(errors="surrogateescape"))])
        for _ in range(20):
            c.conn("west-1").load(("SET", k, "old") for k in keys)
    time.sleep(1)
    reverted = c.names() if ALL else three
    c.kill(*reverted)
    snapshots = {n: c.new_disk(n, c.disk[n]) for n in reverted}
    c.start(*reverted)
    need(c.healthy("west-1", 60), "the trial is void: the cluster is not healthy")
    time.sleep(1)
    if not ALL:
        c.kill(*two, *c.regions["eu"])
    c.conn("west-1").load(("SET", k, "new") for k in keys)
    time.sleep(3)

    c.kill(*c.names())
    for n in reverted:  # a disk's snapshot keeps the folders' inodes
        subprocess.run(f"find {c.disk[n]} ! -type d -delete; cp -a {snapshots[n]}/. {c.disk[n]}", shell=True, check=True)
        if n[-1] in noise and "--control" not in sys.argv:
            flip(n)
    c.disk.update({n: c.new_disk(n) for n in one if not ALL})
    c.reboot(*c.names())
    c.start(*c.names())
    c.wait(lambda: len(balances()) == len(keys), 15)
    say((read := balances()).count("old"), "old balances, and", len(keys) - len(read), "refusals")
    need("old" not in read, "confirmed writes are gone, with no order")
