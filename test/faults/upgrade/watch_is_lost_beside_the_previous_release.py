"""ioredis watches a key at one node of a cluster in format 7, which crashes. Its transaction comes on a new connection to another, and must be refused.
The two nodes run this release and v0.8.0, both ways round. Last, a WATCH from before finish-upgrade is lost after it."""
from lib.real import *


def ioredis(c, name):
    conn = c.conn(name)
    conn("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    return conn


def transact(c, name, key):
    return ioredis(c, name).pipeline([("MULTI",), ("SET", key, 1), ("EXEC",)])[-1]


def trial(c, key, at, then, binary, between=lambda: None):
    watcher = ioredis(c, at)
    need(watcher("WATCH", key) == "OK", "the trial is void: the WATCH is refused")
    between()
    c.stop(at, sig=signal.SIGKILL)
    time.sleep(3)
    print(f"from {at} to {then}:", parted := transact(c, then, key), "; another:", other := transact(c, then, key + "2"))
    need("WATCH" in str(parted) and other == ["OK"], "FAILED")
    c.start(at, binary=binary)
    need(c.healthy(then), "the trial is void: the node does not return")


def upgrade(c, name, binary):
    c.stop(name), c.start(name, binary=binary)
    need(c.healthy(name), "the trial is void: the upgraded node does not return")


with tempfile.TemporaryDirectory() as scratch, real("affb8150", regions=("west", "east"), size=5) as c:
    new = build(scratch)
    for name in "west-1", "west-2":
        upgrade(c, name, new)
    trial(c, "a", "west-1", "west-3", new)
    trial(c, "b", "west-4", "west-2", None)
    for name in c.names()[2:]:
        upgrade(c, name, new)

    def finish():
        need(c.wait(lambda: c.run("west-1", "finish-upgrade", binary=new)[0] == 0, 30), f"the trial is void: {c.run('west-1', 'finish-upgrade', binary=new)}")
        time.sleep(5)
    trial(c, "c", "west-5", "west-1", new, lambda: finish)
