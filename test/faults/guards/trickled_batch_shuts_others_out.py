"""limits.md: of "a pipeline of 32 KiB or more": "The rest is kept for other users, against whom those requests do not count, however costly they turn out."
One client sends one batch of expensive writes for many users of a shard, over a link of 5 Mbit/s (or the rate that is given). The node reads it as it comes, so it
is never `deep`, and is seated among the other users' calls. They must not be refused. With --control the link has no limit, and the batch arrives at once."""
import collections
from lib.dev import *

SO_MAX_PACING_RATE, COUNT = 47, 2500
mbit = next((int(a) for a in sys.argv[1:] if a.isdigit()), 5)
with cluster("--port", "0", "--memory", "256MiB", "--shards", "1") as c:
    c.await_ready()
    time.sleep(2)
    leader = c.conn("us-west").layout()[0][2][1]
    conn = Conn(f"127.0.0.1:{leader}")
    if "--control" not in sys.argv:
        conn.sock = socket.socket()
        conn.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        conn.sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, mbit * 125_000)
        conn.sock.connect(("127.0.0.1", leader))
        conn.file = conn.sock.makefile("rb")
    conn.sock.settimeout(90)
    keys = ["t{us-west/%d}" % i for i in range(COUNT)]
    with Neighbours(c) as neighbours:
        replies, ms = timed_ms(lambda: conn.pipeline([("HS.DO", k, "RUN", 4, "SETRANGE", k, 8_000_000, "x", 2, "DEL", k) for k in keys]))
    errors = collections.Counter(r for r in replies if isinstance(r, Error))
    print(dict(errors), dict(collections.Counter(neighbours.errors)))
    print(f"{errors.total()} of {COUNT} requests failed in {ms:.0f} ms; {neighbours.figure}")
    sys.exit(bool(errors or neighbours.errors))
