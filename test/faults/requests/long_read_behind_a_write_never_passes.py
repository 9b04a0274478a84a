"""A pipeline has a write, and then an SMEMBERS of 150,000 members, which is well within a local read's limit.
No fault is injected, so it must be answered, at least when it is sent again.

--control sends the two one after the other.
"""
from lib.dev import *

KEY, N, TRIES = "followers:{us-west/shop}", 150_000, 10
with cluster("--memory", "256MiB") as c:
    conn, refused, both = c.conn("us-west"), [], [("SADD", KEY, "new"), ("SMEMBERS", KEY)]
    for at in range(0, N, 10_000):
        until_answered(lambda: conn("SADD", KEY, *range(at, at + 10_000)), 30, "the load was refused")
    for _ in range(TRIES):
        replies = [conn(*command) for command in both] if "--control" in sys.argv else conn.pipeline(both)
        refused += [r for r in replies if isinstance(r, Error)]
        time.sleep(0.3)
    print(f"{len(refused)} of {TRIES} reads were refused: {set(refused) or ''}")
    sys.exit(len(refused) > TRIES // 2)
