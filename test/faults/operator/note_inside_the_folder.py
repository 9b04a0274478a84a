"""A cluster of two regions, whose nodes' home is their `dir`, with no XDG_CACHE_HOME. So each note of the last folder is on the volume that it
speaks for. East starts without its volumes, and writes are confirmed. All reboot: east has its volumes, and west has not.
The nodes must refuse to start like that, or no key may read as absent. --control: each home is outside `dir`."""
from lib.real import *


def environment(c, n):
    home = f"{c.dir}/home/{n}" if "--control" in sys.argv else c.data(n)
    return {**{k: v for k, v in os.environ.items() if k != "XDG_CACHE_HOME"}, "GOMAXPROCS": "2", "HOME": home}


def start(c, *names):
    for n in names:
        command = [c.binary, "node", "--config", f"{c.dir}/homestead-config/{n}/homestead.toml"]
        if not c.procs and "XDG_CACHE_HOME" in (said := subprocess.run([*command, "--check"], capture_output=True, text=True, env=environment(c, n)).stderr):
            print("refused:", said)
            sys.exit(0)
        c.procs[n] = subprocess.Popen(command, stderr=open(f"{c.dir}/{n}.log", "a"), env=environment(c, n))


def move(c, names, away, back=None):
    for n in names:
        os.rename(c.data(n), c.data(n) + away)
        os.rename(c.data(n) + back, c.data(n)) if back else os.mkdir(c.data(n))


Real.start = start
with real(regions=("west", "east"), shards=2) as c:
    west, east = c.regions.values()
    c.conn("west-1").load(("SET", f"old:{{{r}/u{i}}}", 1) for r in c.regions for i in range(20))
    c.power_off(*east)
    move(c, east, ".volume")
    c.start(*east)
    time.sleep(3)
    need(c.healthy("west-1"), "east did not recover")
    keys = [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(50)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    c.power_off(*west, *east)
    move(c, east, ".beneath", ".volume"), move(c, west, ".volume")
    c.start(*c.names())
    time.sleep(3)
    healthy = c.healthy("west-1", 15)
    absent = c.conn("west-1").pipeline([("GET", k) for k in keys]).count(None)
    figure = f"status is {'healthy' if healthy else 'waiting'}, and {absent} of {len(keys)} confirmed balances read as absent"
    need(not absent, figure)
    print(figure)
