"""A stopped cluster moves onto volumes: each folder is copied file by file, and the volume is mounted over it. Writes are confirmed. Then all
machines reboot, and no volume is mounted. No folder is lost and no order follows the move, so no old balance may be served.
--two: two regions, whose machines have notes that name the other folders. --control: the nodes move one at a time."""
from lib.real import *

isolate("-m", "-n")


def swap(c, *names):
    for n in names:
        other = c.data(n) + ".other"
        os.rename(c.data(n), other + "~"), os.rename(other, c.data(n)), os.rename(other + "~", other)


with tempfile.TemporaryDirectory() as cache:
    os.environ["XDG_CACHE_HOME"] = cache
    with real(shards=1, regions=("west", "east") if "--two" in sys.argv else ("west", "east", "eu")) as c:
        keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(50)]
        read = lambda: c.conn("west-1").pipeline([("GET", k) for k in keys])
        c.conn("west-1").load(("SET", k, 1) for k in keys)
        for step in [[n] for n in c.names()] if "--control" in sys.argv else [c.names()]:
            c.stop(*step)
            for n in step:
                shutil.copytree(c.data(n), c.data(n) + ".other")
            swap(c, *step)
            c.start(*step)
            need((c.confirm_move("west-1") if len(step) > 1 else c.ready(step[0])) and c.healthy("west-1"), "a node did not return")
        c.conn("west-1").load(("SET", k, 800) for k in keys)
        time.sleep(2)
        c.power_off(*c.names())
        swap(c, *c.names())
        c.start(*c.names())
        healthy, old = c.healthy("west-1", 15), read().count("1")
        figure = f"without the volumes status was {'healthy' if healthy else 'waiting'}, and {old} of {len(keys)} confirmed balances read as their old value"
        need(not old, figure)
        print(figure)
