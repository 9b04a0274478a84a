"""Another founding's data is refused and left untouched, and one bad disk loses nothing.
`store` is a volume of its own, as storage.md allows. At a full restart one node is given the store of an earlier cluster, such as a trial one.
Nodes that exit are restarted, as the shipped unit does. --control: it is given that cluster's whole folder, which it refuses."""
from lib.real import *

keys = [f"balance:{{{region}/u{i}}}" for region in ("west", "east", "eu") for i in range(100)]


def restart(c):
    c.power_off(*c.names())
    c.start(*c.names())
    need(c.healthy("west-1"), "the cluster did not restart")


def fill(c, value):
    """Writes enough for a checkpoint."""
    for n in c.names():
        path = f"{c.dir}/homestead-config/{n}/homestead.toml"
        text = open(path).read()
        open(path, "w").write(text.replace("128MiB", "16MiB"))
    restart(c)
    c.conn("west-1").load(("SET", k, value) for k in keys)
    c.conn("west-1").load((("SET", f"pad{i}", os.urandom(2000).hex()) for i in range(2500)), batch=100)
    time.sleep(2)


with tempfile.TemporaryDirectory() as shelf:
    with real() as trial:
        fill(trial, "trial")
        restart(trial)
        fill(trial, "trial")
        trial.stop(*trial.names())
        shutil.copytree(trial.data("west-1"), shelf + "/west-1")
    with real() as c:
        fill(c, 800)
        c.stop(*c.names())
        part = "" if "--control" in sys.argv else "/store"
        shutil.rmtree(c.data("west-1") + part)
        shutil.move(shelf + "/west-1" + part, c.data("west-1") + part)
        c.start(*c.names())
        exited, served = set(), 0
        for _ in range(10):
            time.sleep(2)
            served = 0
            with contextlib.suppress(OSError):
                served = c.conn("east-3").pipeline([("GET", k) for k in keys]).count("800")
            exited.update(dead := [n for n in c.names() if c.procs[n].poll() is not None])
            c.start(*dead)
        others = exited - {"west-1"}
        conflicts = sum(open(f"{c.dir}/{n}.log").read().count("final entries conflict") for n in others)
        figure = f"{len(others)} other nodes exited, {conflicts} times on `final entries conflict`; {served} of {len(keys)} balances can be read"
        need(not others and served == len(keys), figure)
        print(figure)
