"""ioredis with slotsRefreshInterval asks for the slot map amid its transactions, while the node that it uses is restarted. None may run without its WATCH.
Each of three clients may be turned twice: from the node, and back when that leads again. With --no-cluster-ports, a release before 6.2 may be turned only once.
--slow keeps each transaction open for 3 s. With --pause as well, the node stands still for 3 s in place of its restart.
--lib=NAME takes another release. --valkey has Valkey Cluster fail over instead, by order.
Needs Node.js, and in NODE_PATH `npm i ioredis5@npm:ioredis@5`."""
from lib.valkey import *

portless, paused = "--no-cluster-ports" in sys.argv, "--pause" in sys.argv
lib = next((a[6:] for a in sys.argv if a.startswith("--lib=")), "ioredis5")


def goes_wrong(ports, leave, come_back):
    app = subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", lib, *map(str, ports)], stdout=subprocess.PIPE, text=True,
                           env={**os.environ, "PAUSE_MS": "3000" if "--slow" in sys.argv else ""})
    try:
        port = int(app.stdout.readline())
        time.sleep(1)
        leave(port)
        time.sleep(3)
        come_back(port)
        print(line := app.stdout.readline().strip(), flush=True)
        return json.loads(line)["unguarded"] or json.loads(line)["flips"] > (1 if portless and lib != "ioredis" else 2)
    finally:
        app.kill()


need_node(lib)
if "--valkey" in sys.argv:
    os.environ["VALKEY"] = "1"
    with replicated_valkey() as v:
        steps = lambda _: v.ask(v.ports[1], "CLUSTER", "FAILOVER"), lambda port: v.ask(port, "CLUSTER", "FAILOVER")
        sys.exit(any([goes_wrong(v.ports, *steps) for _ in range(3)]))
with real(regions=("west", "east"), top="cluster_ports = false" if portless else "") as c:
    def leave(port):
        c.procs[c.node_at(port)].send_signal(signal.SIGSTOP) if paused else c.stop(c.node_at(port))

    def come_back(port):
        c.procs[c.node_at(port)].send_signal(signal.SIGCONT) if paused else c.start(c.node_at(port))

    time.sleep(8)
    sys.exit(any([goes_wrong([c.port(n) for n in c.regions["west"]], leave, come_back) for _ in range(3)]))
