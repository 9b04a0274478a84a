"""Each node has `store` and `log` on volumes of their own. The cluster is stopped for an upgrade from v0.5.0, and the hosts come up without those volumes.
The nodes are stopped, the volumes mounted, and the nodes started again. They must take their own data back, and serve it.
--one: only one node lacks them.  --control: the volumes are there from the start.  --old: there is no upgrade, only the last release."""
from lib.real import *

with real("093aae1", regions=("west", "east"), shards=2) as c:
    keys = [f"balance:{{{region}/u{i}}}" for region in c.regions for i in range(100)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.power_off(*c.names())

    nodes = [] if "--control" in sys.argv else ["west-2"] if "--one" in sys.argv else c.names()
    missing = [f"{c.data(n)}/{part}" for n in nodes for part in ("store", "log")]
    for part in missing:
        os.rename(part, part + ".volume")
        os.mkdir(part)
    if "--old" not in sys.argv:
        c.upgrade_folders(build(c.dir))
    c.start(*c.names())
    time.sleep(4)
    c.stop(*c.names())
    for part in missing:
        shutil.rmtree(part)
        os.rename(part + ".volume", part)
    c.start(*c.names())

    healthy, got = c.healthy("west-1", 20), []
    with contextlib.suppress(OSError):
        got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    figure = f"with every volume back, {got.count('800')} of {len(keys)} balances are served, and status says:\n" + c.run("west-1", "status")[1]
    need(healthy and got.count("800") == len(keys), figure)
    print(figure)
