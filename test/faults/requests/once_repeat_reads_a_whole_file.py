"""A hundred users each take a document of 600 kB with HS.DO ... ONCE id RUN GETDEL. After a checkpoint, all repeat
that request at once, as after a lost connection. Each should get its first reply, and a node whose `memory` is 128 MiB
may use three times that. No fault is injected. --control has documents of 500 kB."""
from lib.real import *
import collections

BYTES, USERS = 500_000 if "--control" in sys.argv else 600_000, ["doc:{west/u%d}" % i for i in range(100)]
take = lambda conn, key: conn.do(key, ("GETDEL", key), options=("ONCE", "take-1"))

with real(regions=("west", "east"), shards=1) as c:
    port = c.conn("west-1").layout()[0][2][1]
    leader = next(n for n in c.names() if c.port(n) == port)
    peak = lambda: int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{c.procs[leader].pid}/status").read())[1]) >> 10
    conn = c.conn(leader)
    for key in USERS:
        until_answered(lambda: conn("SET", key, noise(BYTES)), 20, "no document")
    for key in USERS:
        until_answered(lambda: take(conn, key), 20, "no first request")
    conn.load(("SET", "other:{west/z}", os.urandom(10000).hex()) for _ in range(3000))  # which brings a checkpoint on
    time.sleep(2)
    before, seen = peak(), []

    def repeat(key):
        reply = take(c.conn(leader), key)
        seen.append(reply if isinstance(reply, Error) else "the first reply" if len(reply[1][0] or "") == BYTES else "another reply")

    threads = [threading.Thread(target=repeat, args=(key,)) for key in USERS]
    [t.start() for t in threads], [t.join() for t in threads], time.sleep(2)
    print(f"{dict(collections.Counter(seen))}; the leader's peak went from {before} to {peak()} MiB")
    sys.exit(peak() > 6 * 128 or "another reply" in seen)
