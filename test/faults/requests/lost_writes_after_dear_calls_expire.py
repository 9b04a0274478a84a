"""A job sends one shard more expensive writes (LREM on long lists) than it can do in time, so most of them get TRYAGAIN.
Meanwhile another client sends one more for one of those users, and then workers count in that user's partition,
with an LREM and an INCR in each HS.DO. The counter must end at the number of INCRs that were confirmed.

No fault is injected. --pause stops the shard's leader for 70 ms, which causes no election, and makes the timing likelier.
--control sends a job that is done in time. To save time, workers run only in rounds where that one request is left waiting,
and in every tenth.
"""
from lib.dev import *
import binascii, select

CONTROL, PAUSE = "--control" in sys.argv, "--pause" in sys.argv
USERS, ITEMS, WORKERS, ROUNDS = 100, 100_000, 16, 10 if PAUSE else 40


def encode(commands):
    return b"".join(b"*%d\r\n" % len(c) + b"".join(b"$%d\r\n%s\r\n" % (len(str(w)), str(w).encode()) for w in c) for c in commands)


def count(addr, hot, counter):
    """Returns the values that confirmed INCRs gave."""
    confirmed, end = [], time.monotonic() + 4

    def worker(own):
        while time.monotonic() < end:
            reply = own.do(hot, *[("LREM", "l" + hot, 0, "y")] * 4, ("INCR", counter))
            if not isinstance(reply, Error):
                confirmed.append(reply[1][-1])

    threads = [threading.Thread(target=worker, args=(Conn(addr),)) for _ in range(WORKERS)]
    [t.start() for t in threads], [t.join() for t in threads]
    return confirmed


with cluster("--memory", "256MiB", "--shards", "3") as c:
    time.sleep(2)
    low, high, (host, port, *_) = c.conn("us-west").layout()[0]
    addr = f"{host}:{port}"
    pid, conn = next(n["pid"] for n in c.nodes() if n["addr"] == addr), Conn(addr)
    names = (f"us-west/{i}" for i in range(USERS * 9))
    tags = ["{%s}" % n for n in names if low <= binascii.crc_hqx(n.encode(), 0) % 16384 <= high][:USERS]
    for part in range(ITEMS // 50_000):
        conn.load((("HS.DO", tag, "ONCE", part, "RUN", 50_002, "RPUSH", "l" + tag, *["x"] * 50_000) for tag in tags), batch=4)
    job = [("LREM", "l" + tags[i % USERS], 0, "y") for i in range(25 if CONTROL else 500)]
    hot, batch, elections, total, lost, bad = tags[-1], encode(job), c.total("elections_total"), 0, 0, 0
    for i in range(ROUNDS):
        senders, other = [Conn(addr) for _ in range(4)], Conn(addr)
        began = time.monotonic()
        at = lambda seconds: time.sleep(max(0, began + seconds - time.monotonic()))
        [s.sock.sendall(batch) for s in senders]
        at(1.2), other.sock.sendall(encode([("LREM", "l" + hot, 0, "y")]))
        if PAUSE:
            at(1.39), os.kill(pid, signal.SIGSTOP), at(1.46), os.kill(pid, signal.SIGCONT)
        at(1.7)
        if i % 10 == 0 or not select.select([other.sock], [], [], 0)[0]:
            counter = f"n{i}{hot}"
            confirmed = count(addr, hot, counter)
            time.sleep(1.8)
            stored = int(until_answered(lambda: conn.do(hot, ("GET", counter), options=("READ", "strong")), 30, "no read")[1][0] or 0)
            print(f"round {i}: {len(confirmed)} INCRs confirmed, {len(confirmed) - len(set(confirmed))} with a value given before; the counter is {stored}", flush=True)
            total, lost, bad = total + len(confirmed), lost + max(0, len(confirmed) - stored), bad + (stored < len(confirmed))
        [s._reply() for s in senders for _ in job], other._reply()
        if bad == 2:
            break
    print(f"{lost} of {total} confirmed INCRs were lost, in {bad} of {i + 1} rounds; {c.total('elections_total') - elections:.0f} elections")
    sys.exit(bool(lost))
