"""West and east lose power while eu is restarting. East stays dark. West's nodes come back without the oldest file of their logs.

No disk was replaced or restored, so the operator gives the `vouch` that status offers. It must be refused for a shard
whose entries were in that file, or else that shard's confirmed writes must still be there.
  --control  leaves the files alone
  --zeros    overwrites the same files with zeros instead, which costs the same entries"""
import glob
from lib.real import *

USERS = 100

with real(shards=2, regions=("west", "east", "eu")) as c:
    west, east, conn = c.regions["west"], c.regions["east"], c.conn("west-1")
    tags = [f"{{west/u{i}}}" for i in range(4 * USERS)]
    slots = conn.pipeline([("CLUSTER", "KEYSLOT", t) for t in tags])
    busy, quiet = [t for t, s in zip(tags, slots) if s < 8192][:20], [t for t, s in zip(tags, slots) if s >= 8192][:USERS]
    c.stop(*c.regions["eu"])
    time.sleep(2)
    conn.load(("SET", "balance" + t, 100) for t in quiet)
    time.sleep(2.5)
    logs = lambda n: sorted(glob.glob(c.data(n) + "/log/*.log"))
    for _ in range(200):  # the other shard's users fill the log's first file
        conn.load(("SET", "cart" + t, os.urandom(25_000).hex()) for t in busy)
        if all(len(logs(n)) > 1 for n in west):
            break
    conn.load(("SET", "cart" + t, 1) for t in busy)
    time.sleep(1)
    c.power_off(*west, *east, sig=signal.SIGKILL)
    for oldest in (logs(n)[0] for n in west):
        if "--zeros" in sys.argv:
            with open(oldest, "r+b") as f:
                f.write(bytes(os.path.getsize(oldest)))
        elif "--control" not in sys.argv:
            os.remove(oldest)
    c.start(*west, *c.regions["eu"])
    time.sleep(5)
    print("\n".join(line[:160] for line in c.run("west-1", "status")[1].splitlines() if "waiting for word" in line))
    print("vouch:", c.run("west-1", "vouch")[1].strip()[:200])
    log = lambda n: open(f"{c.dir}/{n}.log").read()
    print("nodes that logged damage:", [n for n in west if "damage" in log(n)])
    wrong, seen = 0, set()
    for _ in range(5):
        with contextlib.suppress(OSError):
            replies = c.conn("west-1").pipeline([("GET", "balance" + t) for t in quiet])
            wrong, seen = max(wrong, replies.count(None)), seen | {str(r)[:60] for r in replies}
            if wrong or replies.count("100") == USERS:
                break
        time.sleep(0.5)
    c.start(*east)
    time.sleep(8)
    stopped = [n for n in c.names() if "final entries conflict" in log(n)]
    print("replies:", seen)
    print(f"{wrong} of {USERS} confirmed balances read as absent; stopped with `final entries conflict`: {stopped}")
    sys.exit(bool(wrong or stopped))
