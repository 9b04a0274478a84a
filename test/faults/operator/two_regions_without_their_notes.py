"""A cluster of two regions. East starts without its volumes, recovers beneath the mount points, and writes are confirmed. All reboot: east has
its volumes, and west has not. No key may read as absent. No note in a machine's cache folder can help, as that
folder goes with each restart, as in a container.
--control: each machine keeps its cache folder."""
from lib.real import *


def start(c, *names):
    for n in names:
        cache = f"{c.dir}/cache/{n}.{'kept' if '--control' in sys.argv else os.urandom(4).hex()}"
        c.procs[n] = subprocess.Popen([c.binary, "node", "--config", f"{c.dir}/homestead-config/{n}/homestead.toml"],
                                      stderr=open(f"{c.dir}/{n}.log", "a"), env={**os.environ, "GOMAXPROCS": "2", "XDG_CACHE_HOME": cache})


def move(c, names, away, back=None):
    for n in names:
        os.rename(c.data(n), c.data(n) + away)
        if back:
            os.rename(c.data(n) + back, c.data(n))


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
    healthy = c.healthy("west-1", 10)
    absent = c.conn("west-1").pipeline([("GET", k) for k in keys]).count(None)
    figure = f"status is {'healthy' if healthy else 'waiting'}, and {absent} of {len(keys)} confirmed balances read as absent"
    need(not absent, figure)
    print(figure)
