"""A cluster of two regions. East's nodes are moved onto volumes one at a time, by copying each folder there; the original stays beneath the
mount point. Writes are confirmed. All machines reboot, and no volume is mounted: east is on its originals, and west is empty. No folder
is lost, no machine or note changes and no order is given, so no key may read as absent, and all must be served once the volumes are back.
--control: east's volumes start empty, and are filled by the cluster instead of by a copy."""
from lib.real import *

with tempfile.TemporaryDirectory() as os.environ["XDG_CACHE_HOME"], real(regions=("west", "east"), shards=2) as c:
    west, east = c.regions.values()
    c.conn("west-1").load(("SET", f"old:{{{r}/u{i}}}", 1) for r in c.regions for i in range(20))
    for n in east:
        c.stop(n)
        os.rename(c.data(n), c.data(n) + ".beneath")
        os.mkdir(c.data(n)) if "--control" in sys.argv else shutil.copytree(c.data(n) + ".beneath", c.data(n))
        c.start(n)
        need(c.ready(n) and c.healthy("west-1"), "a node did not return")
    keys = [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(50)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    read = lambda: c.conn("west-1").pipeline([("GET", k) for k in keys])
    c.power_off(*c.names())
    for n in c.names():
        os.rename(c.data(n), c.data(n) + ".volume")
        os.rename(c.data(n) + ".beneath", c.data(n)) if n in east else os.mkdir(c.data(n))
    c.start(*c.names())
    time.sleep(3)
    healthy, absent = c.healthy("west-1", 10), read().count(None)
    if "--write" in sys.argv:
        print(c.conn("west-1").pipeline([("SET", "new:" + k, 1) for k in keys]).count("OK"), "later writes were confirmed")
    c.stop(*c.names())
    for n in c.names():
        os.rename(c.data(n), c.data(n) + ".beneath"), os.rename(c.data(n) + ".volume", c.data(n))
    c.start(*c.names())
    again = c.healthy("west-1", 15)
    time.sleep(2)
    served = read().count("800")
    figure = (f"status was {'healthy' if healthy else 'waiting'}, and {absent} of {len(keys)} confirmed balances read as absent; "
              f"with the volumes back it is {'healthy' if again else 'not healthy'}, and {served} are served")
    need(not absent and served == len(keys), figure + "\n" + c.run("west-1", "status")[1])
    print(figure)
