"""One user pipelines 500 expensive writes (LREM on a long list) on one partition. Other users of the shard must not wait for them.

--control sends the same pipeline for a short list.
"""
from lib.dev import *

KEY, PARTS = "l{us-west/busy}", 1 if "--control" in sys.argv else 16
with cluster("--memory", "256MiB", "--shards", "3") as c:
    conn = c.conn("us-west")
    conn.sock.settimeout(30)
    for part in range(PARTS):
        until_answered(lambda: conn.do(KEY, ("RPUSH", KEY, *["x"] * (50 if PARTS == 1 else 50_000)), options=("ONCE", part)), 30, "the load was refused")
    time.sleep(2)
    with Neighbours(c) as neighbours:
        for _ in range(3):
            conn.pipeline([("LREM", KEY, 0, "y")] * 500)
    print(set(neighbours.errors) or "")
    print(neighbours.figure)
    sys.exit(not neighbours.unharmed)
