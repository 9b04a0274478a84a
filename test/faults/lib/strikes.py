"""Ordinary faults, drawn at random, for a cluster of `homestead dev`."""
import random
from lib.dev import *


def strike(c: Cluster, draws: random.Random) -> None:
    """Stops a node or a region for a few seconds, and waits until all are ready again."""
    region = draws.choice(REGIONS)
    node = draws.choice(c.nodes(region))["name"]
    fault, target, cure = draws.choice([("kill", node, "start"), ("power-off", node, "start"), ("pause", node, "resume"), ("wipe", node, "start"),
                                        ("kill", region, "start"), ("pause", region, "resume"), ("cut", region, "heal")])
    print(fault, target, flush=True)
    c.fault(fault, target)
    time.sleep(draws.uniform(0.3, 4))
    c.fault(cure, target)
    c.await_ready(90)


def double_shards(c: Cluster, to: int, *flags: str) -> None:
    order = [c.binary, "shards", "split", "--to", str(to), "--addr", c.nodes()[0]["addr"], *flags]
    until_answered(lambda: Error(r.stderr) if (r := subprocess.run(order, capture_output=True, text=True, timeout=180)).returncode else "", 90, "no split")
