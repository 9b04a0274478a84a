"""A new cluster of 128 shards is ready within 15 s, on four idle processors. v0.5.0 took 6 to 10 s."""
from lib.dev import *

with cluster("--port", "0", "--memory", "256MiB", "--shards", "128") as c:
    took = time.time() - os.stat(c.binary).st_mtime  # which was put there just before its start
    need(took <= 15, f"128 shards were ready after {took:.1f} s")
    print(f"128 shards were ready after {took:.1f} s")
