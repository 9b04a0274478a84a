"""limits.md: a local read may take 5,000,000 steps, and TRYAGAIN means that a later attempt may do.

One request reads a set of 120,000 members, and then a key that has expired. It goes to the home, and runs out of steps there before it
comes to that key, which therefore stays. So every attempt is refused until the sweep comes by.
With --control the request reads the expired key first, which the first attempt then deletes.
"""
from lib.dev import *

CONTROL, USER = "--control" in sys.argv, "{us-west/seller}"

with cluster("--port", "0", "--memory", "256MiB", "--shards", "2") as c:
    conn = c.conn("us-west")
    conn.sock.settimeout(30)
    conn.load(("SET", f"session:{i}", 1, "EX", 9999) for i in range(30_000))  # so that the sweep has slots to walk
    conn.load((("SADD", "offers:" + USER, *range(i, i + 5000)) for i in range(0, 120_000, 5000)), 1)
    commands = [("SMEMBERS", "offers:" + USER), ("GET", "banner:" + USER)][::-1 if CONTROL else 1]
    refusals, waits = [], []
    for _ in range(3):
        conn("SET", "banner:" + USER, 1, "PX", 200)
        time.sleep(0.4)
        began, count = time.monotonic(), 0
        while isinstance(reply := conn.do(USER, *commands), Error) and time.monotonic() - began < 15:
            count, cause = count + 1, reply
            time.sleep(0.1)
        need(isinstance(reply, Error) or len(reply[1][CONTROL]) == 120_000, "the answer is wrong")
        refusals.append(count)
        waits.append(round(time.monotonic() - began, 1))
    if any(refusals):
        print(cause)
    print(f"refusals in a row: {refusals}; seconds until an answer, or giving up at 15: {waits}")
    sys.exit(max(refusals) > 1)
