"""Four nodes hold some writes, and lose power as the last is confirmed. Two of them, one in each region, start on disk
snapshots from just before those writes. The other two start without their folders. The shard must wait for the folders.

With --control the power cut is the only fault, and the cluster must come back by itself."""
from lib.folders import *

one, two, three = ([f"west-{i}", f"east-{i}"] for i in (1, 2, 3))
keys = [f"balance{{{region}/u{i}}}" for region in ("west", "east") for i in range(10)]


def balances():
    with contextlib.suppress(OSError):
        return [b for b in c.conn("west-2").pipeline([("GET", k) for k in keys]) if not isinstance(b, Error)]
    return []


def put_back(name, snapshot):  # a disk's snapshot keeps the folders' inodes
    subprocess.run(f"find {c.disk[name]} ! -type d -delete; cp -a {snapshot}/. {c.disk[name]}", shell=True, check=True)


with site(shards=1) as c:
    c.conn("west-1").load(("SET", k, "old") for k in keys)
    time.sleep(1)
    c.kill(*two, *c.regions["eu"])
    time.sleep(5)
    conn = c.conn("west-1")
    conn.load(("SET", k, "old") for k in keys)
    snapshots = {n: c.new_disk(n, c.disk[n]) for n in three}
    conn.load(("SET", k, "new") for k in keys)
    c.kill(*c.names())
    if "--control" not in sys.argv:
        own = dict(c.disk)
        for n in three:
            put_back(n, snapshots[n])
        c.disk.update({n: c.new_disk(n) for n in one})
        c.reboot(*c.names())
        c.start(*c.names())
        c.wait(lambda: len(balances()) == len(keys), 15)
        need("old" not in balances(), "confirmed writes are gone, with no order, while two disks have them")
        c.kill(*c.names())
        c.disk = own
    c.reboot(*c.names())
    c.start(*c.names())
    need(c.wait(lambda: balances() == ["new"] * len(keys), 40), "the cluster does not come back by itself")
