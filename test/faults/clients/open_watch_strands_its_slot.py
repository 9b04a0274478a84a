"""A connection to a cluster port leaves a WATCH open, and its node is stopped. Slot maps must name no port that refuses connections for over 3 s,
or other clients cannot use that slot. --control opens no WATCH. With --kill, the node is killed."""
from lib.real import *

KEY = "cart:{west/u1}"


def owner(conn):
    slot = conn("CLUSTER", "KEYSLOT", KEY)
    return next(claim[2][1] for claim in conn("CLUSTER", "SLOTS") if claim[0] <= slot <= claim[1])


def listens(port):
    with socket.socket() as s:
        return s.connect_ex(("127.0.0.1", port)) == 0


with real(regions=("west", "east")) as c:
    time.sleep(8)
    port = owner(c.conn("west-1"))
    victim = c.node_at(port)
    other, watcher = c.conn(next(n for n in c.regions["west"] if n != victim)), Conn(f"127.0.0.1:{port}")
    watcher("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    if "--control" not in sys.argv:
        need(watcher("WATCH", KEY) == "OK", "the trial is void: the WATCH was not taken")
    c.procs[victim].send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    need(c.wait(lambda: not listens(port), 20), "the trial is void: the port stayed open")
    took = c.wait(lambda: listens(owner(other)), 30)
    print(f"maps named the closed port for {took or 'over 30'} s")
    sys.exit(not took or took > 3)
