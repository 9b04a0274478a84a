"""A second process with a live node's name is refused and exits.
A region's three nodes have moved to new hosts, and the new topology.toml is everywhere. Then the old hosts boot, with their old folders
and files, and their service still enabled. Users write through the new hosts only. --control: the old hosts stay off."""
from lib.real import *

with real() as c:
    west, config = c.regions["west"], f"{c.dir}/homestead-config"
    shutil.copytree(config, f"{c.dir}/old-config")
    for i, n in enumerate(west):
        c.ports[n] = 15000 + 3 * i
    c.init()
    for n in [n for n in c.names() if n not in west] + west:
        c.power_off(n) if n in west else c.stop(n)
        if n in west:
            shutil.copytree(c.data(n), c.data(n) + ".new")
            text = open(f"{config}/{n}/homestead.toml").read()
            open(f"{config}/{n}/homestead.toml", "w").write(text.replace(c.data(n), c.data(n) + ".new"))
        c.start(n)
        c.ready(n, 2)
    need(c.healthy("east-1"), "the move did not end")
    time.sleep(10)
    twins = [] if "--control" in sys.argv else west
    for n in twins:
        c.procs["old-" + n] = subprocess.Popen([c.binary, "node", "--config", f"{c.dir}/old-config/{n}/homestead.toml"],
                                               stderr=open(f"{c.dir}/old-{n}.log", "a"), env={**os.environ, "GOMAXPROCS": "2"})
    conn, failed, sent, end = c.conn("west-1"), 0, 0, time.monotonic() + 30
    while time.monotonic() < end:
        replies = conn.pipeline([("SET", f"cart:{{west/u{i}}}", 1) for i in range(24)])
        sent, failed = sent + len(replies), failed + sum(isinstance(r, Error) for r in replies)
        time.sleep(0.2)
    running = sum(c.procs["old-" + n].poll() is None for n in twins)
    recoveries = sum(open(f"{c.dir}/{n}.log").read().count("other regions know of a later generation") for n in west)
    figure = f"{running} of {len(twins)} second processes still run after 30 s; the real nodes were sent into {recoveries} recoveries, and {failed} of {sent} writes failed"
    need(not running and not failed, figure)
    print(figure)
