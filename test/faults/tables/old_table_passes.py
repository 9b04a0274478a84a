"""One node's `store` is backed up. The node is given a new disk, and refills it. The backup is then copied over the
folder, so that old files replace those of their names.

Every balance was confirmed at 100, and must still be so.
  --control  empties `store` before it is copied back, so that all of it is old"""
from lib.real import *

USERS = 300

with real(regions=("west", "east"), shards=3, top='kept_log = "16MiB"') as c:
    leader = lambda: next((n for n in c.regions["west"] if c.port(n) == until_answered(lambda: c.conn(other).layout(), 20, "no slots")[0][2][1]), None)
    other = "west-1"
    time.sleep(3)
    victim = leader()
    other = next(n for n in c.regions["west"] if n != victim)
    conn, store, backup = c.conn(other), c.data(victim) + "/store", c.dir + "/backup"
    users = [f"{{west/u{i}}}" for i in range(4 * USERS)]
    users = [u for u, slot in zip(users, conn.pipeline([("CLUSTER", "KEYSLOT", u) for u in users])) if slot < 5461][:USERS]
    log = lambda: open(f"{c.dir}/{victim}.log").read()

    def shop(rounds):
        for _ in range(rounds):
            conn.load(("SET", "cart" + u, os.urandom(2000).hex(), "EX", 3600) for u in users)

    def restart(meanwhile=lambda: None):
        c.stop(victim)
        meanwhile()
        c.start(victim)
        need(c.healthy(other, 60) and c.wait(lambda: leader() == victim, 60), "the trial is void: it did not come back")

    conn.load(("SET", "balance" + u, 5) for u in users)
    shop(30)
    restart(lambda: shutil.copytree(store, backup))
    conn.load(("SET", "balance" + u, 100) for u in users)
    shop(60)
    restart(lambda: shutil.rmtree(c.data(victim)))
    restart()
    shop(60)
    restart(lambda: ("--control" in sys.argv and shutil.rmtree(store), shutil.copytree(backup, store, dirs_exist_ok=True)))

    def balances(at):
        conn = c.conn(at)
        found = until_answered(lambda: conn.pipeline([("GET", "balance" + u) for u in users]), 20, "reads were refused")
        return {v: found.count(v) for v in set(found)}

    read = balances(other)
    print(f"{log().count('damaged')} lines of its log speak of damage; in west:", read, "in east:", balances("east-1"))
    conn.pipeline([("INCR", "balance" + u) for u in users])
    time.sleep(2.5)
    after = balances("east-1")
    print(f"{USERS - read.get('100', 0)} of {USERS} confirmed balances were read wrongly, and {USERS - after.get('101', 0)} are now lost in every region")
    sys.exit(read != {"100": USERS} or after != {"101": USERS})
