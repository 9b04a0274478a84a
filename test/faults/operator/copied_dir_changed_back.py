"""Three regions. West's and east's nodes move to a new disk one at a time: each folder is copied there, and `dir` is changed. While eu is down they
confirm writes. Then the change of `dir` is rolled back, with no reboot. No folder is lost and no order is given, so no old balance may be
served, and all must be served once `dir` names the last folders again.
--control: the new folders start empty, and are filled by the cluster instead of by a copy. --all: eu moves too, and is never down."""
from lib.real import *


def set_dir(c, names, suffix):
    for n in names:
        path = f"{c.dir}/homestead-config/{n}/homestead.toml"
        text, count = re.subn(r"(?m)^dir *=.*$", f'dir = "{c.data(n)}{suffix}"', open(path).read())
        need(count == 1, "no dir in " + path)
        open(path, "w").write(text)


with real(shards=2) as c:
    west, east, eu = c.regions.values()
    moved, down = (c.names(), []) if "--all" in sys.argv else (west + east, eu)
    keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(50)]
    read = lambda: c.conn("west-1").pipeline([("GET", k) for k in keys])
    c.conn("west-1").load(("SET", k, 1) for k in keys)
    for n in moved:
        c.stop(n)
        if "--control" not in sys.argv:
            shutil.copytree(c.data(n), c.data(n) + ".new")
        set_dir(c, [n], ".new")
        c.start(n)
        need(c.ready(n) and c.healthy("eu-1"), "a node did not return")
    c.stop(*down)
    time.sleep(2)
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    c.stop(*moved)
    set_dir(c, moved, "")
    c.start(*c.names())
    time.sleep(3)
    healthy, old = c.healthy("eu-1", 20), read().count("1")
    c.stop(*moved)
    set_dir(c, moved, ".new")
    c.start(*moved)
    again = c.healthy("eu-1", 20)
    time.sleep(2)
    last = read()
    figure = (f"after the rollback status was {'healthy' if healthy else 'waiting'}, and {old} of {len(keys)} confirmed balances read as their old value; "
              f"with the last folders back it is {'healthy' if again else 'not healthy'}, {last.count('800')} are served, and {last.count('1')} are old")
    need(not old and last.count("800") == len(keys), figure + "\n" + c.run("eu-1", "status")[1][:1500])
    print(figure)
