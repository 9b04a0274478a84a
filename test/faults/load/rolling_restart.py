"""A region's nodes are restarted as docs/operating/deploying.md says. At most two seconds may have a read p99 over 50 ms."""
from lib.load import *

with loaded(phases=[{"seconds": 20}]) as (c, bench):
    def ready(node):
        with contextlib.suppress(OSError):
            return " 200 " in c.get(node, "/readyz")[:15]

    def restart(at):
        at(1)
        for i, node in enumerate([] if "--control" in sys.argv else c.nodes("us-west")):
            os.kill(node["pid"], signal.SIGTERM)
            deadline = time.monotonic() + 10
            while c.nodes("us-west")[i]["state"] != "stopped" and time.monotonic() < deadline:
                time.sleep(0.05)
            c.fault("start", node["name"])
            deadline = time.monotonic() + 15
            while not ready(node) and time.monotonic() < deadline:
                time.sleep(0.2)

    pids = {node["pid"] for node in c.nodes("us-west")}
    slow = sum(p > 50 for p in bench(50000, restart).p99s("reads"))
    need("--control" in sys.argv or not pids & {node["pid"] for node in c.nodes("us-west")}, "the trial is void: a node was not restarted")
need(slow <= 2, f"{slow} seconds had a read p99 over 50 ms")
