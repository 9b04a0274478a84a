"""ioredis 6.2 in cluster mode sends nothing while its node hands over and stops, and so is not redirected. It then begins a run of writes that it does
not await, before it has noticed that the connection is closed. It sends the first again after 100 ms, and the next at once, to another master.
--valkey does the same to Valkey Cluster with two primaries, after a planned failover. --control stops nothing. Needs ioredis in NODE_PATH."""
from lib.valkey import *


def reorders(seed, stop):
    app = subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", str(seed)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        port = int(app.stdout.readline())
        if "--control" not in sys.argv:
            stop(port)
        print(got := json.loads(app.communicate("\n", timeout=30)[0]))
        return got != list(range(50))
    finally:
        app.kill()


need_node("ioredis")
if "--valkey" in sys.argv:
    with replicated_valkey() as v:
        first, heir, second = v.ports[0], v.ports[1], v.ports[2] + 1
        v.start(second)
        v.ask(second, "CLUSTER", "MEET", "127.0.0.1", first)
        time.sleep(3)
        v.ask(second, "CLUSTER", "SETSLOT", 0, "NODE", v.ask(second, "CLUSTER", "MYID"))
        v.ask(first, "CLUSTER", "SETSLOT", 0, "NODE", v.ask(second, "CLUSTER", "MYID"))
        v.ask(second, "CLUSTER", "BUMPEPOCH")
        time.sleep(3)

        def fail_over(port):
            v.ask(heir, "CLUSTER", "FAILOVER")
            time.sleep(2)
            v.servers[port].terminate()
            v.servers[port].wait()
        sys.exit(reorders(first, fail_over))
with real(regions=("west", "east")) as c:
    time.sleep(8)
    sys.exit(reorders(c.port("west-1"), lambda port: c.stop(c.node_at(port))))
