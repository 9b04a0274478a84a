"""As a Node.js cluster client would that stands still: a write gets MOVED, a later one follows it to the same node, and the first
is sent again only after that node has been killed. It must be refused. --control leaves the node running."""
from lib.real import *


def node_redis(port):
    conn = Conn(f"127.0.0.1:{port}")
    conn("CLIENT", "SETINFO", "LIB-NAME", "node-redis")
    return conn


KEY = "order:{west/1}"
with real(regions=("west", "east")) as c:
    c.writable("west-1"), time.sleep(4)
    slot, claims = c.conn("west-1")("CLUSTER", "KEYSLOT", KEY), c.conn("west-1")("CLUSTER", "SLOTS")
    leader = next(claim[2][1] for claim in claims if claim[0] <= slot <= claim[1])
    old = node_redis(other := next(claim[2][1] for claim in claims if claim[2][1] != leader))
    moved = next((i for i in range(200) if str(old("SET", KEY, i)).startswith("MOVED")), None)
    need(moved is not None and old("SET", KEY, "later") == "OK", "the trial is void")
    if "--control" not in sys.argv:
        c.stop(c.node_at(other), sig=signal.SIGKILL), time.sleep(3)
    new = node_redis(leader)
    print("sent again:", new("SET", KEY, moved), "; the key has", value := c.conn(c.node_at(leader))("GET", KEY))
    sys.exit(value != "later")
