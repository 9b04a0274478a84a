"""A node that was once given a new disk is away for a while, and so copies its leader's data. A bit flips in one table
of that copy before it is whole. The node is not restarted.

Every balance was confirmed at 100, and must still be so. Then each is raised by 1, and must be 101 in the other region.
  --control      leaves the flip out
  --first-block  flips a bit in the table's first block, and not in its last"""
import glob
from lib.real import *

USERS, plain_init = 300, Real.init


def init(c):
    plain_init(c)
    for path in glob.glob(c.dir + "/homestead-config/*/homestead.toml"):
        text = open(path).read().replace("128MiB", "16MiB")
        open(path, "w").write(text)


def last_block(table):
    """The end of a table's data, which is where its metaindex says that the filter begins."""
    at, offset, shift = table.rindex(b"BuiltinBloomFilter") + len("BuiltinBloomFilter"), 0, 0
    while True:
        offset, shift, at = offset | (table[at] & 127) << shift, shift + 7, at + 1
        if table[at - 1] < 128:
            return offset


Real.init = init
with real(regions=("west", "east"), shards=6, top='kept_log = "16MiB"') as c:
    west = c.regions["west"]
    leader = lambda at: next((n for n in west if c.port(n) == until_answered(lambda: c.conn(at).layout(), 20, "no slots")[0][2][1]), None)
    time.sleep(3)
    victim, tags = leader("west-1"), [f"{{west/u{i}}}" for i in range(8 * USERS)]
    slots = dict(zip(tags, c.conn("west-1").pipeline([("CLUSTER", "KEYSLOT", u) for u in tags])))
    users = [u for u in tags if slots[u] < 16384 // 6][:USERS]
    seller = next(u for u in tags if slots[u] > 16384 * 5 // 6)  # of another shard
    other = next(n for n in west if n != victim)
    conn, log = c.conn(other), lambda: open(f"{c.dir}/{victim}.log").read()
    conn.sock.settimeout(30)
    # A copy ends with the balances and then the orders' keys. Those are long, so that it goes on for a while after the balances.
    orders = lambda n: conn.load((("SET", f"order:{os.urandom(200).hex()}{users[i % USERS]}", os.urandom(2000).hex()) for i in range(n)), 200)
    copies, tables = lambda: len(re.findall(r"replaced the replica's data.*\"shard\":0", log())), lambda: set(glob.glob(c.data(victim) + "/store/00000/[0-9]*.sst"))
    rebuilds = lambda: len(re.findall(r'rebuilding the replica.*"shard":0', log()))
    conn.load(("SET", "balance" + u, 100) for u in users)
    conn.load((("SET", f"offer:{seller}{i}", os.urandom(2000).hex(), "EX", 86400) for i in range(3000)), 200)
    orders(25_000)
    c.power_off(victim)
    shutil.rmtree(c.data(victim))
    c.start(victim)
    need(c.wait(lambda: copies() == 1, 90) and c.healthy(other, 60), "the trial is void: the new disk was not filled")
    c.stop(victim)
    orders(30_000)
    time.sleep(3)

    seen, spoiled, began = tables(), None, rebuilds()
    c.start(victim)
    deadline = time.monotonic() + 60
    while rebuilds() == began and time.monotonic() < deadline:
        time.sleep(0.002)
    # This only stands for other users' reads, which push the table's last block out of the cache.
    threading.Thread(target=lambda: c.conn(victim)("HS.ADMIN", "DIGEST"), daemon=True).start()
    while not spoiled and time.monotonic() < deadline and copies() == 1:
        for path in sorted(tables() - seen):
            with contextlib.suppress(OSError, ValueError, IndexError), open(path, "r+b") as f:
                end = last_block(table := f.read())  # which fails until it is whole
                seen.add(path)
                if b"balance" in table and not spoiled:
                    time.sleep(0.1)  # until it has been taken in
                    at = 100 if "--first-block" in sys.argv else end - 20
                    os.pwrite(f.fileno(), bytes([table[at] ^ ("--control" not in sys.argv)]), at)
                    spoiled = os.path.exists(path) and path  # unless it has been merged meanwhile
        time.sleep(0.01)
    need(spoiled and copies() == 1, "the trial is void: no copy was staged, or it was too quick")
    c.wait(lambda: copies() == 2, 60)
    healthy = c.healthy(other, 90)
    c.wait(lambda: leader(other) == victim, 60)
    print(*(l[:200] for l in log().splitlines() if re.search('(damaged|rebuilding|sound|replaced).*"shard":0', l)), sep="\n")
    print(f"status is {'healthy' if healthy else 'not healthy'}; {victim} copied, and {leader(other)} leads; the table is {'there' if os.path.exists(spoiled) else 'gone'}")

    def balances(at):
        conn = c.conn(at)
        return until_answered(lambda: conn.pipeline([("GET", "balance" + u) for u in users]), 20, "reads were refused")

    count = lambda replies: {v: replies.count(v) for v in set(replies)}
    read = balances(other)
    print("in west:", count(read), "in east:", count(balances("east-1")))
    c.conn(other).pipeline([("INCR", "balance" + u) for u in users])
    time.sleep(2.5)
    after = balances("east-1")
    print("after INCR, in east:", count(after))
    print(f"{USERS - read.count('100')} of {USERS} confirmed balances were read wrongly, and {USERS - after.count('101')} are now lost in every region")
    sys.exit(read.count("100") != USERS or after.count("101") != USERS)
