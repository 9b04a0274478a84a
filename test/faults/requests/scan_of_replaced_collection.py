"""A client walks a collection with ZSCAN, SSCAN or HSCAN. Halfway, another stores it again with the very same members.

Valkey returns every member that is there from a scan's start to its end. No fault is injected.
--control leaves the rewrite out. --addr HOST:PORT runs the same against any server, such as Valkey.
"""
from lib.dev import *

CONTROL, N = "--control" in sys.argv, 2000
names = ["m%d" % i for i in range(N)]
KEY, NEW, EXTRA = ("%s:{us-west/shop}" % n for n in ("key", "new", "extra"))
zadd, sadd, hset = (lambda k: ("ZADD", k, *[w for m in names for w in (100, m)])), (lambda k: ("SADD", k, *names)), (lambda k: ("HSET", k, *[w for m in names for w in (m, 1)]))
CASES = [
    ("ZSCAN beside ZUNIONSTORE key 1 key WEIGHTS 0.5", "ZSCAN", 2, zadd, [("ZUNIONSTORE", KEY, 1, KEY, "WEIGHTS", 0.5)]),
    ("SSCAN beside SUNIONSTORE key key extra", "SSCAN", 1, sadd, [("SADD", EXTRA, "m0"), ("SUNIONSTORE", KEY, KEY, EXTRA)]),
    ("HSCAN beside RENAME new key", "HSCAN", 2, hset, [hset(NEW), ("RENAME", NEW, KEY)]),
]


def run(reader, writer):
    missed = []
    for title, scan, step, fill, rewrite in CASES:
        writer.load([("DEL", KEY, NEW, EXTRA), fill(KEY)])
        seen, cursor, done = set(), "0", CONTROL
        while True:
            cursor, words = until_answered(lambda: reader(scan, KEY, cursor, "COUNT", 100), 10, "the scan was refused")
            seen.update(words[::step])
            if cursor == "0":
                break
            if not done and len(seen) >= N // 2:
                writer.load(rewrite)
                done = True
        missed.append(len(set(names) - seen))
        print(f"{title}: missed {missed[-1]} of {N}")
    print(f"the scans missed {sum(missed)} of {N * len(CASES)} members that were there throughout")
    return any(missed)


if "--addr" in sys.argv:
    addr = sys.argv[sys.argv.index("--addr") + 1]
    sys.exit(run(Conn(addr), Conn(addr)))
with cluster("--memory", "256MiB") as c:
    sys.exit(run(c.conn("us-west", 0), c.conn("us-west", 1)))
