"""A cluster of two regions. East starts without its volumes, recovers beneath the mount points, and the cluster confirms writes. All
machines reboot. This time east has its volumes, and west has not. No folder is lost and no order is given, so no key may read as absent,
and all must be served once every node is on the folder that it last served from.
--control: there is a third region, which is down while the keys are written."""
from lib.real import *


def move(c, names, away, back):
    for n in names:
        os.rename(c.data(n), c.data(n) + away)
        if back:
            os.rename(c.data(n) + back, c.data(n))


with real(regions=("west", "east", "eu")[:3 if "--control" in sys.argv else 2], shards=2) as c:
    west, east, eu = c.regions["west"], c.regions["east"], c.regions.get("eu", [])
    c.conn("west-1").load(("SET", f"old:{{{r}/u{i}}}", 1) for r in c.regions for i in range(20))
    c.power_off(*east)
    move(c, east, ".volume", None)
    c.start(*east)
    time.sleep(3)
    need(c.healthy("west-1"), "east did not recover")
    c.stop(*eu)
    time.sleep(2)
    keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(50)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    read = lambda: c.conn("west-1").pipeline([("GET", k) for k in keys])
    c.power_off(*west, *east)
    move(c, east, ".beneath", ".volume"), move(c, west, ".volume", None)
    c.start(*c.names())
    time.sleep(3)
    healthy, absent = c.healthy("west-1", 10), read().count(None)
    c.stop(*west, *east)
    move(c, east, ".volume", ".beneath"), move(c, west, ".beneath", ".volume")
    c.start(*west, *east)
    again = c.healthy("west-1", 15)
    time.sleep(2)
    served = read().count("800")
    figure = (f"status was {'healthy' if healthy else 'waiting'}, and {absent} of {len(keys)} confirmed balances read as absent; "
              f"with the folders back it is {'healthy' if again else 'not healthy'}, and {served} are served")
    need(not absent and served == len(keys), figure)
    print(figure)
