"""A changed `dir` is rolled out to west, and then to east. Each recovers into its new folders, with no order. While eu is down they
confirm writes. Then the change is rolled back, with no reboot. The writes are now only in folders that are missing, so the shards must
wait for those, and must not answer that the keys are absent. The script puts back the folders that status names.
--control: the machines reboot before the rollback, so the first folders have no marks.
--two: only two nodes of each region have their `dir` changed, and the third is down from the writes on.
--rolling: the change is rolled out one node at a time."""
from lib.real import *

control, two = "--control" in sys.argv, "--two" in sys.argv


def set_dir(c, names, suffix):
    for n in names:
        path = f"{c.dir}/homestead-config/{n}/homestead.toml"
        text, count = re.subn(r"(?m)^dir *=.*$", f'dir = "{c.data(n)}{suffix}"', open(path).read())
        need(count == 1, "no dir in " + path)
        open(path, "w").write(text)


def read(c, keys):
    return c.conn("eu-1").pipeline([("GET", k) for k in keys])


with real(shards=2) as c:
    west, east, eu = c.regions.values()
    c.conn("west-1").load(("SET", f"old:{{{r}/u{i}}}", 1) for r in c.regions for i in range(20))
    groups = [west[:2], east[:2]] if two else [west, east]
    moved = groups[0] + groups[1]
    for group in [[n] for n in moved] if "--rolling" in sys.argv else groups:
        c.stop(*group)
        set_dir(c, group, ".new")
        c.start(*group)
        time.sleep(3)
        need(c.healthy("eu-1"), "one emptied region did not recover")
    time.sleep(2)
    c.stop(*(n for n in c.names() if n not in moved))
    time.sleep(2)
    keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(50)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    (c.power_off if control else c.stop)(*moved)
    set_dir(c, moved, "")
    c.start(*c.names())
    time.sleep(3)
    healthy = c.healthy("eu-1", 12)
    said, absent = c.run("eu-1", "status")[1], read(c, keys).count(None)
    c.stop(*moved)
    set_dir(c, moved, ".new")
    c.start(*moved)
    again = c.healthy("eu-1", 20)
    time.sleep(2)
    served = read(c, keys).count("800")
    figure = (f"after the rollback status was {'healthy' if healthy else 'waiting'}, and {absent} of {len(keys)} confirmed balances read as absent; "
              f"with the last folders back it is {'healthy' if again else 'not healthy'}, and {served} are served")
    if "-v" in sys.argv:
        print(said, c.run("eu-1", "status")[1])
        os.system(f"grep -h -v INFO {c.dir}/west-1.log {c.dir}/east-1.log | grep -v 'cannot reach' | cut -c1-220")
    need(not absent and served == len(keys), figure)
    print(figure)
