"""A plain SMEMBERS of 150,000 members is well within a local read's limit. With two of the region's nodes down it must
be answered, or get TRYAGAIN. It must not get an error which says that the request itself is too large.

--control kills no node.
"""
from lib.dev import *

KEY, N = "followers:{us-west/shop}", 150_000
with cluster("--memory", "256MiB") as c:
    conn = c.conn("us-west")
    for at in range(0, N, 10_000):
        until_answered(lambda: conn("SADD", KEY, *range(at, at + 10_000)), 30, "the load was refused")
    need(len(conn("SMEMBERS", KEY)) == N, "the set could not be read")
    if "--control" not in sys.argv:
        c.fault("kill", "us-west/1", "us-west/2")
    time.sleep(4)
    replies = [conn("SMEMBERS", KEY) for _ in range(5)]
    wrong = [r for r in replies if isinstance(r, Error) and not r.startswith("TRYAGAIN")]
    print(f"{len(wrong)} of {len(replies)} reads got a lasting error: {set(wrong) or ''}")
    sys.exit(bool(wrong))
