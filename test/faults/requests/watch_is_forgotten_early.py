"""The home is said to remember the removals of the last minute or 32,768 removals. A WATCH of a missing key that nobody
touches fails after 17,000 removals of other users' keys, in a few seconds.

--control leaves those removals out."""
import sys, time
from lib.dev import cluster

with cluster("--port", "0", "--shards", "1", "--memory", "256MiB") as c:
    other, watcher = c.conn("eu-west"), c.conn("eu-west")
    keys = ["{eu-west/u%d}" % i for i in range(33_000)]
    other.load(("SET", key, 1) for key in keys)
    other.load(("DEL", key) for key in keys[:16_000])
    start = time.monotonic()
    watcher("WATCH", "{eu-west/me}lock")
    if "--control" not in sys.argv:
        other.load(("DEL", key) for key in keys[16_000:])
    reply = watcher.pipeline([("MULTI",), ("SET", "{eu-west/me}lock", 1), ("EXEC",)])[-1]
    print(f"EXEC gave {reply} after {time.monotonic() - start:.1f} s")
    sys.exit(reply != ["OK"])
