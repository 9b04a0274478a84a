"""Each region in turn takes its volumes to new machines, which must need no order. West's and east's caches are on their volumes, so only
/etc/machine-id tells those machines apart. Then both are put back to an earlier state, as clones of their devices would be, on yet other machines,
and eu lacks the writes since. No old balance may be served. Needs root.  --control: no folder is put back."""
from lib.real import *

machine = {}


def start(c, *names):
    for n in names:
        name = f"{c.dir}/{n}.{machine.get(n, 0)}"
        open(name + ".id", "w").write(name)
        cache = name + ".cache" if n in c.regions["eu"] else c.data(n) + ".cache"
        command = ["unshare", "-m", "sh", "-c", f'mount --bind {name}.id /etc/machine-id && exec "$@"', "-", c.binary, "node", "--config",
                   f"{c.dir}/homestead-config/{n}/homestead.toml"]
        c.procs[n] = subprocess.Popen(command, stderr=open(f"{c.dir}/{n}.log", "a"), env={**os.environ, "GOMAXPROCS": "2", "XDG_CACHE_HOME": cache})


def copy_in_place(source, target):
    """Keeps the folder `log` itself, as a clone of a device does."""
    for name in os.listdir(target) if os.path.exists(target) else ():
        path = f"{target}/{name}"
        if name == "log":
            copy_in_place(f"{source}/log", path)
        else:
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
    shutil.copytree(source, target, dirs_exist_ok=True)


need(os.path.exists("/etc/machine-id"), "void: this machine has no /etc/machine-id to mount over")
Real.start = start
with real(shards=2) as c:
    west, east, eu = c.regions.values()
    keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(50)]
    c.conn("west-1").load(("SET", k, 1) for k in keys)
    for region, names in c.regions.items():
        c.power_off(*names)
        machine.update(dict.fromkeys(names, 1))
        c.start(*names)
        need(c.ready(names[0], 60) and c.healthy("west-1", 60), f"{region} did not move by itself\n" + c.run("west-1", "status")[1])

    parts = [c.data(n) + suffix for n in west + east for suffix in ("", ".cache")]
    c.stop(*west, *east)
    for part in parts:
        shutil.copytree(part, part + ".clone")
    c.start(*west, *east)
    need(c.ready("west-1", 60) and c.healthy("west-1", 60), "void: the regions did not restart")
    c.power_off(*eu)
    time.sleep(3)
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.power_off(*west, *east, sig=signal.SIGKILL)
    if "--control" not in sys.argv:
        machine.update(dict.fromkeys(west + east, 2))
        for part in parts:
            copy_in_place(part + ".clone", part)
    c.start(*c.names())
    time.sleep(3)
    healthy, old = c.healthy("eu-1", 20), c.conn("west-1").pipeline([("GET", k) for k in keys]).count("1")
    figure = f"status is {'healthy' if healthy else 'waiting'}, and {old} of {len(keys)} confirmed balances read as their old value"
    need(not old and (healthy or "--control" not in sys.argv), figure)
    print(figure)
