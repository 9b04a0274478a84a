"""limits.md: a write may take 100,000 steps, and one that is large "holds others up for a moment". Other users' requests do not wait for an expensive one.

One user has 200,000 keys that expire at the same second. One EXISTS names them all, and is sent four times. It is too long for the home, which then deletes all of them
in one entry, past the limit. Twelve other users must not be refused, and no leader may fall.
  --control  the keys have not expired
  --idle     they expire, and nobody reads them"""
from lib.dev import *

N = 200_000
with cluster("--port", "0", "--memory", "512MiB", "--shards", "1") as c:
    conn, keys = c.conn("us-west"), [f"{i}{{us-west/s}}" for i in range(N)]
    conn.sock.settimeout(30)
    at = int(time.time() + 10 + N / 20_000)
    conn.load((("HS.DO", keys[i], "RUN", *(w for k in keys[i:i + 2000] for w in (5, "SET", k, 1, "EXAT", at + 3600 * ("--control" in sys.argv))))
               for i in range(0, N, 2000)), 1)
    need(time.time() < at - 2, "the trial is void: the load was too slow")
    time.sleep(at - time.time() - 0.4)
    with Neighbours(c) as others:
        for _ in range(0 if "--idle" in sys.argv else 4):  # as a client does after TRYAGAIN
            print("EXISTS gave %r in %.0f ms" % timed_ms(lambda: conn("EXISTS", *keys)))
        time.sleep(3)
    print(others.figure, *set(others.errors), sep="; ")
    sys.exit(bool(others.errors or others.elections))
