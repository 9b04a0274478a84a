"""limits.md: a local read may take 5,000,000 steps, and one that is too long for its home gets TRYAGAIN.

A session reads users of 32 shards, and so outgrows its token. It then reads a set of 120,000 members at the default level, and gets
an ERR, which no client retries. With --control the session reads only four of those users.
"""
from lib.dev import *

USERS, KEY = 4 if "--control" in sys.argv else 150, "offers:{us-west/seller}"

with cluster("--port", "0", "--memory", "256MiB", "--shards", "32") as c:
    conn = c.conn("us-west")
    conn.sock.settimeout(30)
    conn.load((("SADD", KEY, *range(i, i + 5000)) for i in range(0, 120_000, 5000)), 1)
    errors = []
    for _ in range(3):
        token = ""
        for key in ("cart:{us-west/u%d}" % i for i in range(USERS * 2)):
            if len(token) < 960:
                token = until_answered(lambda: conn.do(key, ("GET", key), options=("SESSION", token)), 10, "a read was refused")[0]
        for key in ("cart:{us-west/v%d}" % i for i in range(USERS // 10)):
            token = until_answered(lambda: conn.do(key, ("GET", key), options=("SESSION", token)), 10, "a read was refused")[0]
        reply = conn.do(KEY, ("SMEMBERS", KEY), options=("SESSION", token))
        print(f"a token of {len(token)} characters:", reply if isinstance(reply, Error) else f"{len(reply[1][0])} members")
        errors += [reply] if isinstance(reply, Error) and not reply.startswith("TRYAGAIN") else []
    sys.exit(bool(errors))
