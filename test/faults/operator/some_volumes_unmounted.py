"""No disk is ever lost. One node is down for a few seconds when the rest are stopped, as for an upgrade.
All start again, and only that node's volume is mounted. The operator then mounts the rest, and restarts each node in turn.
With --together, all are stopped first: the two regions with the real data then exit with `final entries conflict`.
--control: that node's volume is missing too."""
from lib.real import *

with real() as c:
    keys = [f"balance:{{{region}/u{i}}}" for region in c.regions for i in range(100)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(1)
    c.stop("eu-3")
    c.conn("west-1").load(("SET", k, 900) for k in keys)
    time.sleep(1)
    c.stop(*[n for n in c.names() if n != "eu-3"])
    missing = [n for n in c.names() if n != "eu-3" or "--control" in sys.argv]
    for n in missing:
        os.rename(c.data(n), c.data(n) + ".volume")
    c.start(*c.names())
    first = c.healthy("west-1", 20)
    for names in [missing] if "--together" in sys.argv else [[n] for n in missing]:
        c.stop(*names)
        for n in names:
            shutil.rmtree(c.data(n))
            os.rename(c.data(n) + ".volume", c.data(n))
        c.start(*names)
        c.ready(names[0], 4)
    healthy = c.healthy("west-1", 40)
    dead = [n for n in c.names() if c.procs[n].poll() is not None]
    at = next(n for n in c.names() if n not in dead)
    lost = sum(v != "900" for v in c.conn(at).pipeline([("GET", k) for k in keys]))
    figure = (f"on the missing volumes status was {'healthy' if first else 'not healthy'}; with every real folder back it is "
              f"{'healthy' if healthy else 'not healthy'}, {len(dead)} nodes have exited, and {lost} of {len(keys)} confirmed writes cannot be read")
    need(not lost and healthy, figure)
    print(figure)
