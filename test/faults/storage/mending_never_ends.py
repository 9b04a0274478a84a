"""One bit flips in a shard's first table on one node, while that is stopped. One copy from the leader must mend it.

That table has only the stamp. --control flips a bit in a later one."""
import glob
from lib.real import *

with real(regions=("west", "east"), shards=3, top='kept_log = "128MiB"') as c:
    conn, victim = c.conn("west-1"), "west-3"
    folder = lambda n: c.data(n) + "/store/00000/"
    tables, log = lambda: sorted(glob.glob(folder(victim) + "[0-9]*.sst")), lambda: open(f"{c.dir}/{victim}.log").read()
    mib = lambda n: int(subprocess.run(["du", "-sm", folder(n)], capture_output=True, text=True).stdout.split()[0])
    users = [f"{{west/u{i}}}" for i in range(1200)]
    users = [u for u, slot in zip(users, conn.pipeline([("CLUSTER", "KEYSLOT", u) for u in users])) if slot < 5461]
    shop = lambda turn: conn.load(("SET", f"cart{turn % 80}{u}", os.urandom(1500).hex(), "EX", 9999) for u in users)
    for turn in range(80):
        shop(turn)
    c.stop(victim)
    path = tables()[2 if "--control" in sys.argv else 0]
    with open(path, "r+b") as f:
        size = os.path.getsize(path)
        f.seek(at := size // 2)
        byte = f.read(1)[0]
        f.seek(at)
        f.write(bytes([byte ^ 1]))
    c.start(victim)
    print(f"flipped a bit in {os.path.basename(path)}, of {size} bytes")
    for turn in range(300):  # until the tables are due for a merge
        shop(turn)
    need("is damaged" in log(), "the trial is void: the damage was not found")
    time.sleep(5)
    before = log().count("replaced the damaged data")
    time.sleep(20)
    copies, exited = log().count("replaced the damaged data") - before, c.procs[victim].poll() is not None
    print(c.run("west-1", "status")[1])
    print(f"after {before} whole copies, and with no more writes, the node took {copies} more in 20 s{', and exited' * exited}; its shard has {len(tables())} tables and {mib(victim)} MiB, and a peer's {mib('west-2')} MiB")
    sys.exit(copies > 1 or exited)
