"""A cluster of v0.5.0 ($OLD) is backed up and upgraded. The upgrade is given up: the backup is restored, and v0.5.0 serves again, healthily.
Later it is upgraded as deploying.md says, on the folders that it last served from. The machines served later writes from other folders,
so it must wait and say so, and lose nothing by the manual's order.  --control: no first upgrade, and no order."""
from lib.real import *

os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp()
with real("093aae1", shards=2) as c:
    new, every = build(c.dir), c.names()
    keys = [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(20)]
    c.conn("west-1").load(("SET", k, 1) for k in keys)
    c.stop(*every)
    shutil.copytree(f"{c.dir}/data", f"{c.dir}/backup")
    if "--control" not in sys.argv:
        c.start(*every, binary=new)
        need(c.healthy("west-1", 60, binary=new), "void: the first upgrade failed")
        time.sleep(1)
    c.power_off(*every)
    shutil.rmtree(f"{c.dir}/data"), os.rename(f"{c.dir}/backup", f"{c.dir}/data")
    c.start(*every)
    need(c.healthy("west-1", 60), "void: v0.5.0 did not return")
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.stop(*every)
    c.binary = new
    c.start(*every)
    healthy, status = c.healthy("west-1", 30 if "--control" in sys.argv else 10), c.run("west-1", "status")[1]
    for _ in range(0 if healthy else 3):
        for r, nodes in c.regions.items():
            c.run(nodes[0], "declare-lost", r)
        if c.healthy("west-1", 10):
            break
    served = c.conn("west-1").pipeline([("GET", k) for k in keys]).count("800")
    shutil.rmtree(cache)
    need(healthy if "--control" in sys.argv else not healthy and "last served from" in status, f"before any order, status said\n{status[:1500]}")
    need(served == len(keys), f"{served} of {len(keys)} were served")
    print("the upgrade lost nothing")
