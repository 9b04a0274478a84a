"""A node is paused for 20 s. Its kernel goes on accepting connections, and each of its eight peers may open one every 2 s at most.
The cluster must then heal. Needs root."""
from lib.real import *

isolate("-n")


def dials():
    names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


with real(shards=3) as c:
    need(c.healthy("east-1"), "the trial is void: the cluster is not healthy")
    time.sleep(10)
    closed = sum(open(f"{c.dir}/{name}.log").read().count("gone silent") for name in c.names())
    need(not closed, f"{closed} sound connections were closed")
    before = dials()
    c.procs["west-1"].send_signal(signal.SIGSTOP)
    time.sleep(20)
    opened = dials() - before
    c.procs["west-1"].send_signal(signal.SIGCONT)
    figure = f"{opened} connections were opened in 20 s"
    need(opened <= 80 and c.healthy("east-1"), figure)
    print(figure)
