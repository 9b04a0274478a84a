"""One sector of one node's ONCE file reads as zeros. Another node's disk is then replaced, and it copies that node's data.

Every payment was confirmed once. Each is then repeated under its id, and must not be taken again.
  --control       leaves the zeros out
  --first-sector  puts them in the first sector of the same block, and not in its last"""
import glob
from lib.real import *

USERS, SECTOR, BLOCK = 600, 512, 4096

with real(regions=("west", "east"), shards=1, top='kept_log = "16MiB"') as c:
    west = c.regions["west"]
    leader = lambda at: next((n for n in west if c.port(n) == until_answered(lambda: c.conn(at).layout(), 20, "no slots")[0][2][1]), None)
    users = [f"{{west/u{i}}}" for i in range(USERS)]
    ids = [f"order-{100000 + i}" for i in range(USERS)]
    payments = [("HS.DO", u, "ONCE", id, "RUN", 3, "DECRBY", "balance" + u, 10) for u, id in zip(users, ids)]
    conn = c.conn("west-1")
    conn.load(("SET", "balance" + u, 100) for u in users)
    conn.load(payments)
    conn.load((("SET", f"order:{i}{users[i % USERS]}", os.urandom(2000).hex()) for i in range(40_000)), 500)  # the shop goes on
    time.sleep(3)
    replaced = leader("west-1")
    other = next(n for n in west if n != replaced)
    c.power_off(replaced)
    shutil.rmtree(c.data(replaced))
    need(c.wait(lambda: leader(other) not in (None, replaced), 20), "nobody took over")
    time.sleep(2)
    source = leader(other)
    path = next(p for p in glob.glob(c.data(source) + "/store/00000/*.history") if ids[0].encode() in open(p, "rb").read())
    if "--control" not in sys.argv:
        with open(path, "r+b") as f:
            f.seek(BLOCK if "--first-sector" in sys.argv else 2 * BLOCK - SECTOR)
            f.write(bytes(SECTOR))
            f.flush()
            os.fsync(f.fileno())

    c.start(replaced)
    log = lambda n: open(f"{c.dir}/{n}.log").read()
    need(c.wait(lambda: "replaced the replica's data" in log(replaced), 60), "the trial is void: no copy was made")
    healthy = c.healthy(other, 60)
    need(c.wait(lambda: leader(other) == replaced, 60), "the trial is void: the new disk's node does not lead")
    print(f"status is {'healthy' if healthy else 'not healthy'}; nodes that logged damage: {[n for n in west if 'damaged' in log(n)]}")
    c.conn(other).load(payments)
    time.sleep(2.5)
    east = c.conn("east-1")
    balances = until_answered(lambda: east.pipeline([("GET", "balance" + u) for u in users]), 20, "reads were refused")
    print("balances in east:", {v: balances.count(v) for v in set(balances)})
    print(f"{USERS - balances.count('90')} of {USERS} payments were taken twice")
    sys.exit(balances.count("90") != USERS)
