"""A client that reads its replies must get them all, however long its pipeline is.

One client, alone on an idle cluster, drains a queue of 250 kB jobs with a pipeline of LPOPs, and reads
the replies all the while at 50 MB/s. It talks to a node that does not lead the queue's shard.
No job may be popped without its reply being delivered. The control sends the LPOPs 100 at a time.
"""
from lib.real import *
import collections

QUEUES, JOBS, SIZE, RATE = 8, 1600, 250_000, 50e6
BATCH = 100 if "--control" in sys.argv else JOBS

with real(regions=("west", "east"), shards=1) as c:
    keys, job = ["jobs:{west/q%d}" % i for i in range(QUEUES)], "j" * SIZE
    conn = c.conn("west-1")
    for i in range(JOBS):
        while isinstance(reply := conn("RPUSH", keys[i % QUEUES], job), Error):
            need(reply.startswith("TRYAGAIN"), reply)
    leader = conn.layout()[0][2][1]
    node = next(n for n in c.regions["west"] if c.port(n) != leader)
    time.sleep(3)

    worker, seen, began = c.conn(node), collections.Counter(), time.monotonic()
    worker.sock.settimeout(60)
    try:
        for first in range(0, JOBS, BATCH):
            worker.sock.sendall(b"".join(b"LPOP %s\r\n" % keys[i % QUEUES].encode() for i in range(first, first + BATCH)))
            for _ in range(BATCH):
                reply = worker._reply()
                seen[reply[:60] if isinstance(reply, Error) else "job" if reply == job else "cut short"] += 1
                time.sleep(max(0, seen["job"] * SIZE / RATE - (time.monotonic() - began)))
    except OSError as error:
        seen[f"{error!r} after {time.monotonic() - began:.1f} s"] += 1
    time.sleep(3)
    popped = JOBS - sum(until_answered(lambda: conn("LLEN", key), 10, "LLEN") for key in keys)
    print(dict(seen))
    figure = f"{popped} jobs were popped, and {seen['job']} reached the client"
    need(popped == seen["job"], figure)
    print(figure)
