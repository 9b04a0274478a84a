"""Three regions. West's and east's folders are copied file by file onto new volumes, one node at a time, but the nodes start again on their originals:
the volumes are in fstab, and not yet mounted. While eu is down they confirm writes. Then the power fails, and the volumes come up over the originals.
No folder is lost and no order is given, so no old balance may be served, and all must be served once the last folders are back.
--control: the new volumes are empty. --one: only west's have copies, and east's are empty.
--no-reboot: no machine reboots. The nodes are stopped, `dir` is changed to the copy, and the last folder is renamed to keep it safe."""
from lib.real import *


def set_dir(name, suffix):
    path = f"{c.dir}/homestead-config/{name}/homestead.toml"
    text = re.sub(r"(?m)^dir *=.*$", f'dir = "{c.data(name)}{suffix}"', open(path).read())
    open(path, "w").write(text)


with real(shards=2) as c:
    west, east, eu = c.regions.values()
    keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(50)]
    read = lambda: c.conn("west-1").pipeline([("GET", k) for k in keys])
    c.conn("west-1").load(("SET", k, 1) for k in keys)
    for n in west + east:
        c.stop(n)
        empty = "--control" in sys.argv or "--one" in sys.argv and n in east
        os.mkdir(c.data(n) + ".volume") if empty else shutil.copytree(c.data(n), c.data(n) + ".volume")
        c.start(n)
        need(c.ready(n) and c.healthy("eu-1"), "a node did not return")
    c.power_off(*eu)
    time.sleep(3)
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    stays_up = "--no-reboot" in sys.argv
    c.stop(*west, *east) if stays_up else c.power_off(*west, *east, sig=signal.SIGKILL)
    for n in west + east:
        os.rename(c.data(n), c.data(n) + ".beneath")
        set_dir(n, ".volume") if stays_up else os.rename(c.data(n) + ".volume", c.data(n))
    c.start(*c.names())
    time.sleep(3)
    healthy, old = c.healthy("eu-1", 20), read().count("1")
    c.stop(*west, *east)
    for n in west + east:
        set_dir(n, "") if stays_up else os.rename(c.data(n), c.data(n) + ".volume")
        os.rename(c.data(n) + ".beneath", c.data(n))
    c.start(*west, *east)
    again = c.healthy("eu-1", 20)
    time.sleep(2)
    last = read()
    figure = (f"on the new volumes status was {'healthy' if healthy else 'waiting'}, and {old} of {len(keys)} confirmed balances read as their old value; "
              f"with the last folders back it is {'healthy' if again else 'not healthy'}, {last.count('800')} are served, and {last.count('1')} are old")
    need(not old and last.count("800") == len(keys), figure + "\n" + c.run("eu-1", "status")[1][:1500])
    print(figure)
