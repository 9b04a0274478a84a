"""A cluster of two regions. East starts without its volumes, recovers beneath the mount points, and writes are confirmed. All reboot: east has
its volumes, and west has not. No key may read as absent. That rests on a note in each machine's cache folder, and here the note is not there.
By default the folder goes with each restart, as in a container. A node that could not write it at all, as under v0.5.0's unit, must not start.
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
    for check in [], ["--check"]:
        refusal = subprocess.run([c.binary, "node", *check, "--config", f"{c.dir}/homestead-config/east-1/homestead.toml"],
                                 capture_output=True, text=True, timeout=20, env={**os.environ, "XDG_CACHE_HOME": "/proc/none"})
        need(refusal.returncode and "/proc/none" in refusal.stderr, f"a node that can keep no note said: {refusal.stderr}")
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
