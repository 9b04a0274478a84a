"""After a power cut, one node of each region does not boot. The operator truthfully vouches for every region, as the runbook says.
The cluster must then serve, or else status must offer an order that works. With --control one region has all its nodes."""
from lib.real import *


def serves():
    return c.conn("west-1")("GET", "balance:{ann}") == "100"


def vouch():
    return [c.run(names[0], "vouch") for names in c.regions.values()]


with real(shards=1) as c:
    c.conn("west-1").load([("SET", "balance:{ann}", 100)])
    c.power_off(*c.names(), sig=signal.SIGKILL)
    c.start(*(n for n in c.names() if not n.endswith("-3") or "--control" in sys.argv and n == "eu-3"))
    need(c.wait(lambda: "may have forgotten" in c.run("west-1", "status")[1], 30), "the trial is void: no shard waits")
    time.sleep(3)
    advised = "homestead vouch" in c.run("west-1", "status")[1]
    if any(vouch() and c.wait(serves, 10) for _ in range(3)):
        sys.exit()
    print(status := c.run("west-1", "status")[1])
    need(not advised and "homestead declare-lost" in status, "every region took the order, and nobody is served")
    node = re.search(r"homestead declare-lost (\S+)", status)[1]
    print(c.run(node[:-1] + "1", "declare-lost", node))
    need(c.wait(serves, 15), "the order that status offers does not work")
