"""If every folder is empty, nothing is lost once nodes restart on their own folders, together or one at a time.
Trigger: at some earlier time one node was replaced, by the manual's steps. --control: none ever was.
The cluster is stopped cleanly under load, a region at a time, as for an upgrade; with --power-cut it loses power instead. It starts with no
volume mounted. Each is then mounted, and its node restarted, in turn."""
from lib.real import *

control = "--control" in sys.argv


def write(c, at, key, confirmed):
    with contextlib.suppress(OSError):
        conn = c.conn(at)
        while True:
            if isinstance(n := conn("INCR", key), int):
                confirmed[key] = n
            time.sleep(0.005)


with real() as c:
    if not control:
        c.regions["east"].append("east-4")
        c.init()
        c.start("east-4")
        need(c.run("east-1", "nodes", "replace", "east-3", "east-4")[0] == 0, "the replacement failed")
        c.stop("east-3")
        shutil.rmtree(c.data("east-3"))
        c.regions["east"].remove("east-3")
        c.init()
    confirmed = {}
    writers = [threading.Thread(target=write, args=(c, "west-1", f"balance:{{west/u{i}}}", confirmed)) for i in range(24)]
    for w in writers:
        w.start()
    time.sleep(3)
    if "--power-cut" in sys.argv:
        c.power_off(*c.names(), sig=signal.SIGKILL)
    else:
        for names in reversed(c.regions.values()):
            c.stop(*names)
    for w in writers:
        w.join()

    os.rename(f"{c.dir}/data", f"{c.dir}/volumes")
    c.start(*c.names())
    time.sleep(8)
    need("empty folders" in c.run("west-1", "status")[1], "status did not report the empty folders")
    for name in reversed(c.names()):
        c.stop(name)
        shutil.rmtree(c.data(name))
        os.rename(f"{c.dir}/volumes/{name}", c.data(name))
        c.start(name)
        time.sleep(5)
    healthy = all(c.ready(n, 10) for n in c.names())
    dead = [n for n in c.names() if c.procs[n].poll() is not None]
    at = next(n for n in c.names() if n not in dead)
    now = {k: int(until_answered(lambda: c.conn(at).do(k, ("GET", k), options=("READ", "strong")), 20, "no answer")[1][0] or 0) for k in confirmed}
    lost = sum(max(0, confirmed[k] - now[k]) for k in confirmed)
    figure = (f"with every real folder back, {lost} of {sum(confirmed.values())} confirmed writes are lost, "
              f"{'every' if healthy else 'not every'} node is ready, and {len(dead)} nodes have exited")
    need(not lost and healthy, figure)
    print(figure)
