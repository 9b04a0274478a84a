"""A cluster of two regions is upgraded from v0.5.0. East's hosts come back without their volumes, recover beneath the mount points, and writes
are confirmed. All reboot: east has its volumes, and west has not. Each machine keeps its cache folder throughout. No key may read as absent.
--new-machines: there is no upgrade, but east's volumes were moved to new machines, whose first start is the one without them.
--control: east has its volumes for the first start after the upgrade, and lacks them at the second."""
from lib.real import *

moved, machine = "--new-machines" in sys.argv, {}


def start(c, *names):
    for n in names:
        c.procs[n] = subprocess.Popen([c.binary, "node", "--config", f"{c.dir}/homestead-config/{n}/homestead.toml"], stderr=open(f"{c.dir}/{n}.log", "a"),
                                      env={**os.environ, "GOMAXPROCS": "2", "XDG_CACHE_HOME": f"{c.dir}/cache/{n}.{machine.get(n)}"})


def move(c, names, away, back=None):
    for n in names:
        os.rename(c.data(n), c.data(n) + away)
        if back:
            os.rename(c.data(n) + back, c.data(n))


Real.start = start
with real(None if moved else "093aae1", regions=("west", "east"), shards=2) as c:
    west, east = c.regions.values()
    c.conn("west-1").load(("SET", f"old:{{{r}/u{i}}}", 1) for r in c.regions for i in range(20))
    c.power_off(*west, *east)
    if not moved:
        c.upgrade_folders(build(c.dir))
    if "--control" in sys.argv:
        c.start(*west, *east)
        need(c.healthy("west-1"), "the upgrade failed")
        c.power_off(*west, *east)
    machine.update({n: "new" for n in east if moved})
    move(c, east, ".volume")
    c.start(*west, *east)
    # No machine has a note yet, so this may rightly wait for an order. That gives up no write, as west has them all.
    need(c.wait(lambda: c.give_up_folders("west-1", c.names()) or c.run("west-1", "status")[0] == 0, 40), "east did not recover")
    keys = [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(50)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    c.power_off(*west, *east)
    move(c, east, ".beneath", ".volume"), move(c, west, ".volume")
    c.start(*west, *east)
    time.sleep(3)
    healthy = c.healthy("west-1", 10)
    absent = c.conn("west-1").pipeline([("GET", k) for k in keys]).count(None)
    figure = f"status is {'healthy' if healthy else 'waiting'}, and {absent} of {len(keys)} confirmed balances read as absent"
    need(not absent, figure)
    print(figure)
