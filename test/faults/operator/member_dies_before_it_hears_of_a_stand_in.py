"""All machines reboot, and west-1 and east-1 start without their volumes. Just after the cells have formed, one more node of each goes down.
The cells recover, and writes are confirmed. All reboot again. Now west-1 and east-1 have their volumes, but the other
two holders have not, and nor has eu. No folder is lost and no order is given, so no key may read as absent, and all must be served once
every node is on the folder that it last served from.
--control: those two nodes go down only after the recovery, but still before the writes."""
from lib.real import *

control = "--control" in sys.argv


def swap(c, names):
    for n in names:
        here, other = c.data(n), c.data(n) + ".other"
        os.makedirs(other, exist_ok=True)
        os.rename(here, here + ".moving"), os.rename(other, here), os.rename(here + ".moving", other)


def leader(c, names, since):
    at, name = max((json.loads(line)["time"], n) for n in names for line in open(f"{c.dir}/{n}.log") if '"leading the cell"' in line)
    return name if at >= since else None


with real(shards=1) as c:
    west, east, eu = c.regions.values()
    c.conn("west-1").load(("SET", f"old:{{{r}/u{i}}}", 1) for r in c.regions for i in range(20))
    time.sleep(1)
    c.power_off(*c.names())
    swap(c, ["west-1", "east-1"])
    since = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))
    time.sleep(1)
    c.start(*c.names())
    while not all(leader(c, r, since) for r in (west, east)):
        time.sleep(0.02)
    time.sleep(float(os.environ.get("DELAY", 0.3)))
    down = [r[1] if leader(c, r, since) == r[2] else r[2] for r in (west, east)]
    if not control:
        c.power_off(*down, sig=signal.SIGKILL)
    time.sleep(4)
    if control:
        c.power_off(*down, sig=signal.SIGKILL)
    keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(50)]
    read = lambda: c.conn("west-1").pipeline([("GET", k) for k in keys])
    try:
        until_answered(lambda: c.conn("west-1").pipeline([("SET", k, 800) for k in keys]), 6, "")
    except SystemExit:  # A cell may rightly wait for its member.
        c.start(*down)
        down = []
        c.conn("west-1").load(("SET", k, 800) for k in keys)
        print("the recovery waited for the nodes that were down")
    time.sleep(2)
    moved = [n for n in c.names() if n not in down]
    c.power_off(*moved)
    swap(c, moved)
    c.start(*c.names())
    time.sleep(3)
    healthy, absent = c.healthy("west-1", 10), read().count(None)
    c.stop(*c.names())
    swap(c, moved)
    c.start(*c.names())
    again = c.healthy("west-1", 15)
    time.sleep(2)
    served = read().count("800")
    figure = (f"status was {'healthy' if healthy else 'waiting'}, and {absent} of {len(keys)} confirmed balances read as absent; "
              f"with the folders back it is {'healthy' if again else 'not healthy'}, and {served} are served")
    need(not absent and served == len(keys), figure)
    print(figure)
