"""Three regions. West-1 and west-2 each start once without their volume, catch up in the folder beneath the mount point, and get the volume back,
while nobody writes. Later eu and west-3 are down, and writes are confirmed. Then west and east reboot without those volumes.
No folder is lost and no order is given, so no old balance may be served, and all must be served once the volumes are back.
--control: a write reaches every shard while each node is on its stand-in. --copy: the other folder is a copy of the first, and does not start empty."""
from lib.real import *

isolate("-m", "-n")


def swap(c, *names):
    """Mounts or unmounts a volume."""
    for n in names:
        os.makedirs(other := c.data(n) + ".other", exist_ok=True)
        os.rename(c.data(n), other + "~"), os.rename(other, c.data(n)), os.rename(other + "~", other)


with real(shards=3) as c:
    west, east, eu = c.regions.values()
    keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(50)]
    read = lambda: c.conn("west-1").pipeline([("GET", k) for k in keys])
    c.conn("west-1").load(("SET", k, 1) for k in keys)
    time.sleep(3)
    for n in west[:2]:
        for turn in range(2):
            c.stop(n)
            if "--copy" in sys.argv and not turn:
                shutil.copytree(c.data(n), c.data(n) + ".other")
            swap(c, n)
            c.start(n)
            need(c.ready(n) and c.healthy("eu-1"), "a node did not return")
            if "--control" in sys.argv:
                c.conn("west-1").load(("SET", k, 1) for k in keys)
            time.sleep(1)
    c.stop(*eu, "west-3")
    time.sleep(2)
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.power_off(*west[:2], *east)
    swap(c, *west[:2], *east)
    c.start(*c.names())
    time.sleep(3)
    healthy, old = c.healthy("eu-1", 20), read().count("1")
    c.stop(*west[:2], *east)
    swap(c, *west[:2], *east)
    c.start(*west[:2], *east)
    again = c.healthy("eu-1", 20)
    time.sleep(2)
    last = read()
    figure = (f"without the volumes status was {'healthy' if healthy else 'waiting'}, and {old} of {len(keys)} confirmed balances read as their old value; "
              f"with them back it is {'healthy' if again else 'not healthy'}, {last.count('800')} are served, and {last.count('1')} are old")
    need(not old and last.count("800") == len(keys), figure + "\n" + c.run("eu-1", "status")[1][:1500])
    print(figure)
