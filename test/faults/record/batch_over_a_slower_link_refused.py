"""limits.md: a client that "sends a batch of 32 KiB or more and waits for its replies" is "Slowed. Nothing fails, however large the batch."

One client sends one batch to an idle cluster, in one call, and then waits. Its link carries 100 Mbit/s, or the rate that is given.
The links between regions carry 5 MB/s, so that the batch arrives faster than it is served on any host. With --control the client's
link has no limit.
"""
import collections
from lib.dev import *

SO_MAX_PACING_RATE, COUNT, SIZE = 47, 40_000, 600
mbit = next((int(a) for a in sys.argv[1:] if a.isdigit()), 100)

with cluster("--port", "0", "--memory", "256MiB") as c:
    c.await_ready()
    for region in REGIONS[1:]:
        c.fault("cap", "us-west", region, "5MB")
    time.sleep(3)
    conn = c.conn("us-west")
    conn.sock.settimeout(120)
    if "--control" not in sys.argv:
        conn.sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, mbit * 125_000)
    replies = conn.pipeline([("RPUSH", "orders:{us-west/u%d}" % (i % 4000), os.urandom(SIZE // 2).hex()) for i in range(COUNT)])
    errors = collections.Counter(r for r in replies if isinstance(r, Error))
    for cause, count in errors.most_common():
        print(count, cause)
    figure = f"{errors.total()} of a batch's {COUNT} writes failed"
    need(not errors, figure)
    print(figure)
