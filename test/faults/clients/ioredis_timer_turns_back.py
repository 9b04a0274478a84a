"""ioredis with slotsRefreshInterval asks for the slot map amid its transactions, while the node that it uses is restarted. None may run without its WATCH.
Each of three clients may be turned twice: from the node, and back when that leads again. With --no-cluster-ports it may be turned only once.
--slow keeps each transaction open for 3 s. With --pause as well, the node stands still for 3 s in place of its restart.
Needs Node.js, and in NODE_PATH `npm i ioredis5@npm:ioredis@5`."""
from lib.real import *

portless, paused = "--no-cluster-ports" in sys.argv, "--pause" in sys.argv
need_node("ioredis5")
with real(regions=("west", "east"), top="cluster_ports = false" if portless else "") as c:
    time.sleep(8)
    bad = 0
    for _ in range(3):
        app = subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", "ioredis5", *[str(c.port(n)) for n in c.regions["west"]]], stdout=subprocess.PIPE, text=True,
                               env={**os.environ, "PAUSE_MS": "3000" if "--slow" in sys.argv else ""})
        try:
            victim = c.node_at(int(app.stdout.readline()))
            time.sleep(1)
            c.procs[victim].send_signal(signal.SIGSTOP) if paused else c.stop(victim)
            time.sleep(3)
            c.procs[victim].send_signal(signal.SIGCONT) if paused else c.start(victim)
            print(line := app.stdout.readline().strip(), flush=True)
            bad += json.loads(line)["unguarded"] or json.loads(line)["flips"] > (1 if portless else 2)
        finally:
            app.kill()
    sys.exit(bad > 0)
