"""limits.md: "One write can thus add 16,000 members to a new sorted set."

The members have 64 bytes, as a SHA-256 in hexadecimal does, and 100. The control's have 10.
"""
from lib.real import *
import random

with real(regions=("west", "east"), shards=1) as c:
    conn, replies = c.conn("west-1"), {}
    for size in [10] if "--control" in sys.argv else [64, 100]:
        words = [w for _ in range(16_000) for w in (random.random(), os.urandom(size // 2).hex())]
        while str(reply := conn("ZADD", f"index{size}:{{west/u1}}", *words)).startswith("TRYAGAIN"):
            pass
        replies[size] = reply
    figure = f"by the members' size: {replies}"
    need(all(reply == 16_000 for reply in replies.values()), figure)
    print(figure)
