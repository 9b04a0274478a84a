"""A cluster of v0.7.0 delivers orders to a user by HS.SEND. A copy of its folders is restored by this release's `restore-folders`,
which "accepts copies from any release". The user is then erased. Once homestead_purges_due is 0, her orders must have left the files of the sender's shard.
--control upgrades the same folders in place."""
from lib.real import *

SECRET = "Tulip-Street-7741"


def holding():
    found = subprocess.run(["grep", "-rlaF", SECRET, "."], cwd=f"{c.dir}/data", capture_output=True, text=True, env={**os.environ, "LC_ALL": "C"})
    return sorted(found.stdout.split())


def purges_due():
    return sum(float((re.findall(r"(?m)^homestead_purges_due (\S+)", c.http(n, "/metrics")) or [1])[0]) for n in c.names())


with real("0afbe02d", regions=("west", "east"), shards=2) as c:
    conn = c.conn("west-1")
    in_shard = lambda shard, name: next(tag for i in range(99) if conn("CLUSTER", "KEYSLOT", tag := f"{{west/{name}{i}}}") // 8192 == shard)
    shop, ann = in_shard(0, "shop"), in_shard(1, "ann")
    for first in range(0, 2000, 20):  # The shop is busy, so its shard saves a checkpoint now and then, while some send is on its way.
        conn.load(("HS.DO", shop, "ONCE", i, "RUN", 5, "SET", f"page:{shop}:{i}", os.urandom(10_000).hex(), "EX", 9999,
                   4, "HS.SEND", "SET", f"order:{ann}:{i}", os.urandom(8).hex() + SECRET) for i in range(first, first + 20))
    need(c.wait(lambda: conn("EXISTS", f"order:{ann}:1999") == 1, 20), "the trial is void: the last order did not arrive")
    time.sleep(3)
    c.binary = build(c.dir)
    c.stop(*c.names())
    if "--control" not in sys.argv:
        os.rename(f"{c.dir}/data", f"{c.dir}/copy")
        need((done := c.restore_folders(f"{c.dir}/copy", *c.names()))[0] == 0, done[1])
    c.start(*c.names())
    need(c.healthy("west-1", 60), "the trial is void: the cluster is not healthy")
    print("erased", until_answered(lambda: c.conn("west-1")("HS.ERASE", ann), 20, "HS.ERASE was refused"), "keys")
    purged = lambda n: all(f"erased data has left {part}" in open(f"{c.dir}/{n}.log").read() for part in ("a shard's files", "the log"))
    need(took := c.wait(lambda: all(map(purged, c.names())) and purges_due() == 0, 700), "the purge did not end")  # a second waits 100 times as long as the first took
    print(f"after {took} s every node has logged its purge, and homestead_purges_due is 0")
    c.wait(lambda: time.sleep(2) or not holding(), 100)  # long enough for the merges of an idle shard
    left = holding()
    print(*left, sep="\n")
    need(not left, f"the erased value is still in {len(left)} files, on {len({path.split('/')[1] for path in left})} of 6 nodes, with {purges_due():.0f} purges due")
    print("no file has the erased value")
