"""limits.md: a local read may take 5,000,000 steps, and TRYAGAIN means that a later attempt may do.

A pipeline has a small strong read, and then a default-level read of 120,000 members in the same partition. That follows the first to the
home, where it has only 100,000 steps, so it is refused however often the pipeline is sent. With --control a write comes first instead.
"""
from lib.dev import *

KEY, OTHER = "offers:{us-west/seller}", "balance:{us-west/seller}"

with cluster("--port", "0", "--memory", "256MiB", "--shards", "2") as c:
    conn = c.conn("us-west")
    conn.sock.settimeout(30)
    conn.load((("SADD", KEY, *range(i, i + 5000)) for i in range(0, 120_000, 5000)), 1)
    first = ("SET", OTHER, 1) if "--control" in sys.argv else ("HS.DO", OTHER, "READ", "strong", "RUN", 2, "GET", OTHER)
    replies = [conn.pipeline([first, ("SMEMBERS", KEY)])[1] for _ in range(10)]
    refusals = [r for r in replies if isinstance(r, Error)]
    print(f"{len(refusals)} of 10 were refused", *set(refusals))
    sys.exit(len(refusals) > 2)
