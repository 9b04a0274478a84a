"""One node's `store` is backed up, and later copied back over the folder, so that old files replace those of their names.

Every order was confirmed as paid before the backup, and as sent and then refunded after it. It must be read as refunded.
  --control  empties `store` before it is copied back, so that all of it is old"""
import glob
from lib.real import *

USERS = 300

with real(regions=("west", "east"), shards=3) as c:
    leader = lambda: next((n for n in c.regions["west"] if c.port(n) == until_answered(lambda: c.conn(other).layout(), 20, "no slots")[0][2][1]), None)
    other = "west-1"
    time.sleep(3)
    victim = leader()
    other = next(n for n in c.regions["west"] if n != victim)
    conn, store, backup = c.conn(other), c.data(victim) + "/store", c.dir + "/backup"
    users = [f"{{west/u{i}}}" for i in range(4 * USERS)]
    users = [u for u, slot in zip(users, conn.pipeline([("CLUSTER", "KEYSLOT", u) for u in users])) if slot < 5461][:USERS]
    files, log = lambda kind: set(glob.glob(f"{store}/00000/[0-9]*.{kind}")), lambda: open(f"{c.dir}/{victim}.log").read()
    body = {u: os.urandom(600).decode(errors="surrogateescape") for u in users}

    def save():
        """Carts change until two more checkpoints have been written."""
        before = files("sst")
        while len(files("sst") - before) < 2:
            conn.load(("SET", "cart" + u, os.urandom(2000).hex(), "EX", 3600) for u in users)

    def mark(status):
        save()
        conn.load(("SET", "order" + u, f"{status:8}{body[u]}") for u in users)
        save()

    def change(status):
        before = files("history")
        mark(status)
        need(c.wait(lambda: before - files("history"), 60), "the trial is void: no file was freed")

    def restart(meanwhile=lambda: None):
        c.stop(victim)
        meanwhile()
        c.start(victim)
        need(c.healthy(other, 60) and c.wait(lambda: leader() == victim, 60), "the trial is void: it did not come back")

    conn.load(("HS.DO", u, "ONCE", "o-1", "RUN", 3, "SET", "balance" + u, 100) for u in users)
    mark("placed")
    change("checked")
    restart()
    change("paid")
    restart(lambda: shutil.copytree(store, backup))
    first = files("history")
    change("sent")
    restart()
    change("refunded")
    time.sleep(3)
    print("history files in the backup:", sorted(map(os.path.basename, first)), "and now:", sorted(map(os.path.basename, files("history"))))
    restart(lambda: ("--control" in sys.argv and shutil.rmtree(store), shutil.copytree(backup, store, dirs_exist_ok=True)))

    def statuses(at):
        conn = c.conn(at)
        found = [v.split()[0] for v in until_answered(lambda: conn.pipeline([("GETRANGE", "order" + u, 0, 7) for u in users]), 20, "reads were refused")]
        return {v: found.count(v) for v in set(found)}

    read = statuses(other)
    print(f"{log().count('damaged')} lines of its log speak of damage; in west:", read, "in east:", statuses("east-1"))
    conn.pipeline([("APPEND", "order" + u, "a note") for u in users])
    time.sleep(2.5)
    after = statuses("east-1")
    print(f"{USERS - read.get('refunded', 0)} of {USERS} orders were read with an older status, and after an APPEND {USERS - after.get('refunded', 0)} have it in every region")
    sys.exit(read != {"refunded": USERS} or after != read)
