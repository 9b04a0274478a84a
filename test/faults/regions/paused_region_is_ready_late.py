"""An idle cluster with four shards for each node has one region paused for 6 s. It has nothing to catch up with, and must have
its lanes back and be healthy within 11 s. --shards N gives it another number."""
from lib.dev import *

SHARDS, ALLOWED = sys.argv[-1] if "--shards" in sys.argv else "12", 11

with cluster("--port", "0", "--shards", SHARDS, "--memory", "64MiB") as c:
    time.sleep(5)
    c.fault("pause", "eu-west")
    time.sleep(6)
    c.fault("resume", "eu-west")
    start, healthy, back = time.monotonic(), None, None
    while not (healthy and back):
        time.sleep(0.3)
        status, took = subprocess.run([c.binary, "status", "--addr", c.nodes()[0]["addr"]], capture_output=True, text=True), time.monotonic() - start
        need(took < 120, status.stdout)
        healthy = healthy or status.returncode == 0 and took
        back = back or re.search(rf"(?m)^eu-west .*eu-west \({SHARDS}\)", status.stdout) and took
    figure = f"with {SHARDS} shards, the region had its lanes back after {back:.1f} s, and status was healthy after {healthy:.1f} s"
    need(max(healthy, back) < ALLOWED, figure)
    print(figure)
