"""A cluster client on its defaults sends RPUSHes without waiting for each, through a rolling restart. With iovalkey, confirmed ones are stored behind
later ones, with no error. Needs Node.js and iovalkey (in NODE_PATH). --control restarts nothing. --lib=NAME takes ioredis or redis.
--no-cluster-ports makes the cluster without them. --standalone takes the library's standalone client.
--valkey does the same to a primary and two replicas of Valkey. With --hand-over, each does that before it stops."""
from lib.valkey import *

libs = [a[6:] for a in sys.argv if a.startswith("--lib=")] or ["iovalkey"]
mode = "standalone" if "--standalone" in sys.argv else "cluster"


def trial(port, restarts):
    apps = [(lib, subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", lib, mode, str(port), f"{lib}{i}", "0"],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)) for lib in libs for i in range(2)]
    try:
        time.sleep(3)
        for restart in restarts:
            if "--control" not in sys.argv:
                restart()
            time.sleep(4)
        results = [(lib, json.loads(app.communicate(timeout=40)[0])) for lib, app in apps]
    finally:
        for _, app in apps:
            app.kill()
    for result in results:
        print(*result)
    sys.exit(any(r["overtaken"] or r["twice"] or r["lost"] for _, r in results))


def on_valkey(v):
    def restart(port):
        if "--hand-over" in sys.argv:
            v.ask(v.ports[(v.ports.index(port) + 1) % 3], "CLUSTER", "FAILOVER")
            time.sleep(1)
        v.servers[port].terminate()
        v.servers[port].wait()
        v.start(port)

    trial(v.ports[0], [lambda port=port: restart(port) for port in v.ports])


need_node(*libs)
if "--valkey" in sys.argv:
    with replicated_valkey() as servers:
        on_valkey(servers)
with real(top="cluster_ports = false" if "--no-cluster-ports" in sys.argv else "") as c:
    def restart(name):
        c.stop(name)
        time.sleep(7)
        c.start(name)
        need(c.ready(name) and c.healthy("east-1"), "the trial is void: the cluster did not recover")

    time.sleep(3)
    trial(c.port("west-1"), [lambda name=name: restart(name) for name in c.regions["west"]])
