"""A region's three nodes move to new hosts, one at a time, and the new topology.toml is everywhere. The old hosts boot with their old folders and files,
and a service manager that starts them again whenever they exit. The real nodes are then restarted one at a time, or with --full the whole cluster is stopped,
and the real nodes of that region start last. They must all get their names back, and no old host may serve. --control: the old hosts stay off."""
from lib.real import *

with real(shards=2) as c:
    west, config, keys = c.regions["west"], f"{c.dir}/homestead-config", [f"balance:{{west/u{i}}}" for i in range(24)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(3)
    shutil.copytree(config, f"{c.dir}/old-config")
    old_addresses = [c.addr(n) for n in west]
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
        c.ready(n, 8)
    need(c.healthy("east-1"), "the move did not end")
    c.conn("west-1").load(("SET", k, 900) for k in keys)
    time.sleep(5)
    done, served = threading.Event(), []

    def supervise(n, address):
        while "--control" not in sys.argv and not done.is_set():
            c.procs["old-" + n] = p = subprocess.Popen([c.binary, "node", "--config", f"{c.dir}/old-config/{n}/homestead.toml"],
                                                       stderr=open(f"{c.dir}/old-{n}.log", "a"), env={**os.environ, "GOMAXPROCS": "2"})
            while p.poll() is None and not done.wait(0.2):
                with contextlib.suppress(Exception):
                    if not isinstance(reply := Conn(address)("GET", keys[0]), Error):
                        served.append(reply)
            done.wait(0.5)

    if "--full" in sys.argv:
        c.power_off(*c.names())
    supervisors = [threading.Thread(target=supervise, args=pair) for pair in zip(west, old_addresses)]
    for s in supervisors:
        s.start()
    try:
        if "--full" in sys.argv:
            c.start(*(n for n in c.names() if n not in west))
            time.sleep(10)
            c.start(*west)
        else:
            for n in west:
                c.stop(n)
                time.sleep(5)
                c.start(n)
                c.ready(n, 10)
        healthy = c.healthy("east-1")
        exited = [n for n in west if c.procs[n].poll() is not None]
        right = c.conn("east-1").pipeline([("GET", k) for k in keys]).count("900")
    finally:
        done.set()
        for s in supervisors:
            s.join()
    figure = (f"{len(exited)} real nodes were refused their names, and the old hosts answered {len(served)} reads; "
              f"status is {'healthy' if healthy else 'not healthy'}, and {right} of {len(keys)} balances are right")
    need(not exited and not served and healthy and right == len(keys), figure)
    print(figure)
