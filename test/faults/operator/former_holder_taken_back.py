"""West-1 runs for a while on another disk, and then on its first again, with no reboot between.
No link is cut: nodes are only stopped and started. One bit of west-3's `holders` file flips while it is stopped.
Every confirmed write is still on whole disks, in west-2 and in east, which is dark for a while. --control: no bit flips."""
from lib.real import *

with real() as c:
    keys = [f"balance:{{west/u{i}}}" for i in range(100)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    path = f"{c.dir}/homestead-config/west-1/homestead.toml"
    first = open(path).read()
    c.stop("west-1")
    open(path, "w").write(first.replace(c.data("west-1"), c.data("west-1") + ".other"))
    c.start("west-1")
    time.sleep(3)
    need(c.healthy("west-2"), "the second holder did not join")
    c.stop("west-3", *c.regions["eu"])
    c.conn("west-2").load(("SET", k, 900) for k in keys)
    c.stop("west-1", "west-2", *c.regions["east"], sig=signal.SIGKILL)

    if "--control" not in sys.argv:
        with open(c.data("west-3") + "/holders", "r+b") as f:
            byte = f.read(1)[0]
            f.seek(0)
            f.write(bytes([byte ^ 1]))
    open(path, "w").write(first)
    c.start("west-1", "west-3", *c.regions["eu"])
    time.sleep(12)
    strong = [c.conn("west-3").do(k, ("GET", k), options=("READ", "strong")) for k in keys[:10]]
    stale = sum(not isinstance(r, Error) and r[1][0] != "900" for r in strong)
    c.start("west-2", *c.regions["east"])
    healthy = c.healthy("west-3", 30)
    dead = [n for n in c.names() if c.procs[n].poll() is not None]
    lost = sum(v != "900" for v in until_answered(lambda: c.conn("eu-1").pipeline([("GET", k) for k in keys]), 20, f"no answer; {dead} have exited"))
    figure = (f"{stale} of 10 strong reads missed a confirmed write; with every node back, status is {'healthy' if healthy else 'not healthy'}, "
              f"{len(dead)} nodes have exited, and {lost} of {len(keys)} confirmed writes are lost")
    need(not stale and not lost and healthy, figure)
    print(figure)
