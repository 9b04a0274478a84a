"""60,000 keys of one user expire at once, on a healthy and otherwise idle cluster. A far region's SCAN with COUNT 10000
asks the home about each of them, overfills its own window, and is refused.

--control scans before they expire."""
import sys, time
from lib.dev import Error, cluster, timed_ms

with cluster("--port", "0", "--shards", "2", "--memory", "256MiB") as c:
    end = time.time() + 8
    c.conn("us-west").load(("SET", "s:{us-west/u}:%d" % i, 1, "PXAT", int(end * 1000)) for i in range(60_000))
    if "--control" not in sys.argv:
        time.sleep(max(0, end - time.time()) + 0.05)
    conn, cursor, errors, slowest = c.conn("eu-north"), None, [], 0
    while cursor != "0" and len(errors) < 20:
        reply, ms = timed_ms(lambda: conn("SCAN", cursor or 0, "COUNT", 10_000))
        slowest = max(slowest, ms)
        if isinstance(reply, Error):
            errors.append(reply)
        else:
            cursor = reply[0]
    print(f"{len(errors)} errors {set(errors)}; the slowest step took {slowest:.0f} ms")
    sys.exit(bool(errors) or slowest > 1800)
