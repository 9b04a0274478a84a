"""One bit flips in one table of one node. The node begins to mend itself, and is restarted meanwhile. Nothing else goes wrong.

Every balance was confirmed at 100, and must still be so. Then each is raised by 1, and must be 101 in the other region.
  --control      leaves the restart out
  --first-block  flips a bit in the table's first block, and not in its last
  --spread       in place of the raises, adds to one cart, whose patch then fits no sound replica
  --orderly      restarts it with SIGTERM, and not SIGKILL"""
import glob
from lib.real import *

control, USERS = "--control" in sys.argv, 300


def last_block(table):
    """The end of a table's data, which is where its metaindex says that the filter begins."""
    at, offset, shift = table.rindex(b"BuiltinBloomFilter") + len("BuiltinBloomFilter"), 0, 0
    while True:
        offset, shift, at = offset | (table[at] & 127) << shift, shift + 7, at + 1
        if table[at - 1] < 128:
            return offset


with real(regions=("west", "east"), shards=3) as c:
    conn = c.conn("west-1")
    leader = lambda: {c.port(n): n for n in c.regions["west"]}[c.conn("west-2").layout()[0][2][1]]
    time.sleep(3)
    victim = leader()
    tables, log = lambda: sorted(glob.glob(c.data(victim) + "/store/00000/[0-9]*.sst")), lambda: open(f"{c.dir}/{victim}.log").read()
    users = [f"{{west/u{i}}}" for i in range(4 * USERS)]
    users = [u for u, slot in zip(users, conn.pipeline([("CLUSTER", "KEYSLOT", u) for u in users])) if slot < 5461][:USERS]

    def orders_until_saved(checkpoints):
        wanted = len(tables()) + checkpoints
        while len(tables()) < wanted:
            conn.load(("SET", f"order:{os.urandom(8).hex()}{u}", os.urandom(2000).hex()) for u in users)

    cart = "cart" + users[0]
    conn.load([("SET", cart, os.urandom(50).hex())] + [("SET", "balance" + u, 5) for u in users])
    orders_until_saved(2)
    time.sleep(1)
    before = tables()
    conn.load([("SET", cart, os.urandom(50).hex())] + [("SET", "balance" + u, 100) for u in users])
    orders_until_saved(12)
    c.stop(victim)
    path = next(t for t in tables() if t not in before and b"balance" in open(t, "rb").read())
    table = bytearray(open(path, "rb").read())
    table[100 if "--first-block" in sys.argv else last_block(table) - 20] ^= 1
    open(path, "r+b").write(table)

    c.start(victim)
    need(c.wait(lambda: "rebuilding the replica" in log(), 60), "the trial is void: the damage was not found")
    if not control:
        count = len(tables())
        while len(tables()) < count + 2:  # some of the copy is saved
            time.sleep(0.005)
        c.stop(victim, sig=signal.SIGTERM if "--orderly" in sys.argv else signal.SIGKILL)
        need("replaced the damaged" not in log(), "the trial is void: the copy was too quick")
    time.sleep(2)
    other = c.conn(next(n for n in c.regions["west"] if n != victim))
    for _ in range(16):  # the shop goes on, so a node that is down has a checkpoint's worth to catch up with
        other.load(("SET", f"order:{os.urandom(8).hex()}{u}", os.urandom(2000).hex()) for u in users)
    if not control:
        c.start(victim)
    healthy = c.healthy("west-2", 60)
    c.wait(lambda: leader() == victim, 30)
    print(*(l[:250] for l in log().splitlines() if re.search("damaged|rebuilding|sound", l)), sep="\n")
    print(f"status is {'healthy' if healthy else 'not healthy'}; {leader()} leads; the damaged table is {'there' if os.path.exists(path) else 'gone'}")

    def balances(at):
        conn = c.conn(at)
        return until_answered(lambda: conn.pipeline([("GET", "balance" + u) for u in users]), 20, "reads were refused")

    count = lambda replies: {v: replies.count(v) for v in set(replies)}
    read = balances("west-2")
    print("in west:", count(read), "in east:", count(balances("east-1")))
    if "--spread" in sys.argv:
        c.conn("west-2")("APPEND", cart, "socks")
        c.wait(lambda: c.conn("east-1")("GET", cart) and False, 25)
        c.healthy("west-2")
        after = balances("east-1")
        print(f"with no write to them, {USERS - after.count('100')} of {USERS} balances are now wrong in east too")
        sys.exit(after.count("100") != USERS)
    c.conn("west-2").pipeline([("INCR", "balance" + u) for u in users])
    time.sleep(2.5)
    after = balances("east-1")
    print("after INCR, in east:", count(after))
    print(f"{USERS - read.count('100')} of {USERS} confirmed balances were read wrongly, and {USERS - after.count('101')} are now lost in every region")
    sys.exit(read.count("100") != USERS or after.count("101") != USERS)
