"""A set had three million members, and all but ten were removed. Its commands must be answered promptly, from the first on.
--kind=hash, zset or list does the same with another type. With --control the collection was never large."""
from lib.crowd import *

MEMBERS, LEFT, BATCH, KEY = 0 if control else option("members", 3_000_000), 10, 2000, "jobs:{us-west/shop}"
KINDS = {
    "set": (lambda part: ("SADD", KEY, *part), lambda part: ("SREM", KEY, *part),
            [("SPOP", KEY), ("SRANDMEMBER", KEY), ("SMEMBERS", KEY), ("SSCAN", KEY, 0), ("SUNION", KEY, KEY), ("DUMP", KEY), ("SPOP", KEY, 3)]),
    "hash": (lambda part: ("HSET", KEY, *(word for i in part for word in (i, 1))), lambda part: ("HDEL", KEY, *part),
             [("HGETALL", KEY), ("HRANDFIELD", KEY), ("HSCAN", KEY, 0), ("COPY", KEY, KEY + "2")]),
    "zset": (lambda part: ("ZADD", KEY, *(word for i in part for word in (i, i))), lambda part: ("ZREM", KEY, *part),
             [("ZSCAN", KEY, 0), ("ZRANDMEMBER", KEY), ("ZRANGE", KEY, 0, -1), ("ZPOPMIN", KEY), ("COPY", KEY, KEY + "2")]),
    "list": (lambda part: ("RPUSH", KEY, *part), lambda part: ("LPOP", KEY, len(part)), [("LRANGE", KEY, 0, -1), ("LPOP", KEY), ("COPY", KEY, KEY + "2")]),
}
add, remove, commands = KINDS[option("kind", "set")]


def parts(count):
    return (range(i, min(i + BATCH, count)) for i in range(0, count, BATCH))


with regions(2, "--shards", "2") as c:
    conn, slowest = c.conn("us-west"), 0
    conn.sock.settimeout(30)
    conn.load(map(add, parts(MEMBERS + LEFT)), 4)
    conn.load(map(remove, parts(MEMBERS)), 4)
    for command in commands * 2:
        reply, ms = timed_ms(lambda: conn(*command))
        print(f"{command[0]} took {ms:.0f} ms: {str(reply)[:70]!r}", flush=True)
        slowest = max(slowest, float("inf") if isinstance(reply, Error) else ms)
    need(slowest < 250, "FAILED")
