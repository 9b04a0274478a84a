"""Connections with redis-py's name send a WATCH to one cluster port, leave it open, and send the transaction on a new connection.
Each node is stopped cleanly meanwhile. Every transaction must be refused, and within 1.8 s. --control stops nothing."""
from lib.real import *
import random


@contextlib.contextmanager
def connection(c):
    conn = Conn(f"127.0.0.1:{c.port(random.choice(c.regions['west'])) + 10_000}")
    with conn.sock, conn.file:
        if isinstance(greeting := conn("CLIENT", "SETINFO", "LIB-NAME", "redis-py"), Error):
            raise ConnectionError(greeting)
        yield conn


def part_transactions(c):
    while not done.wait(random.random() * 0.3):
        key = "n:{%s}" % os.urandom(5).hex()
        with contextlib.suppress(OSError), connection(c) as first:
            if first("WATCH", key) == "OK":
                time.sleep(random.random() * 0.3)
                with connection(c) as second:
                    answers.append(timed_ms(lambda: second.pipeline([("MULTI",), ("INCR", key), ("EXEC",)])[2]))


answers, done = [], threading.Event()
with real(regions=("west", "east")) as c:
    threads = [threading.Thread(target=part_transactions, args=(c,), daemon=True) for _ in range(60)]
    [t.start() for t in threads]
    for name in c.regions["west"]:
        time.sleep(2)
        if "--control" not in sys.argv:
            c.stop(name), c.start(name), c.ready(name)
    done.set(), [t.join() for t in threads]
need(answers, "the trial is void: no transaction was answered")
ran, late = sum(not isinstance(reply, Error) for reply, _ in answers), sum(ms > 1800 for _, ms in answers)
print(f"of {len(answers)} transactions, {ran} ran and {late} were answered late; the slowest took {max(ms for _, ms in answers):.0f} ms")
need(not ran and not late, "FAILED")
