"""ioredis 6.2 in cluster mode sends nothing while a node hands over and stops, and so keeps a map that names it. Its callers then read, and write
in pairs whose first they do not await. No pair may change places. --valkey does the same to Valkey Cluster with three primaries, after a
planned failover. --control stops nothing. Needs ioredis in NODE_PATH."""
from lib.valkey import *


def reorders(seed, stop):
    with subprocess.Popen(["node", os.path.abspath(__file__)[:-2] + "js", str(seed)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as app:
        try:
            port = int(app.stdout.readline())
            if "--control" not in sys.argv:
                stop(port)
            time.sleep(2)
            print(result := json.loads(app.communicate("\n", timeout=60)[0]))
            return result["wrong"] > 0
        finally:
            app.kill()


need_node("ioredis")
if "--valkey" in sys.argv:
    with tempfile.TemporaryDirectory() as folder:
        v = Replicated(folder)
        first, heir = v.ports[0], v.ports[-1] + 1
        try:
            for port in *v.ports, heir:
                v.start(port)
                v.ask(port, "CLUSTER", "MEET", "127.0.0.1", first)
            for i, port in enumerate(v.ports):
                v.ask(port, "CLUSTER", "ADDSLOTSRANGE", i * 16384 // 3, (i + 1) * 16384 // 3 - 1)
            time.sleep(3)
            v.ask(heir, "CLUSTER", "REPLICATE", v.ask(first, "CLUSTER", "MYID"))
            time.sleep(4)

            def fail_over(port):
                v.ask(heir, "CLUSTER", "FAILOVER")
                time.sleep(3)
                need(v.ask(heir, "ROLE")[0] in ("master", b"master"), "the trial is void: the replica has not taken over")
                v.servers[port].terminate()
                v.servers[port].wait()
            sys.exit(reorders(first, fail_over))
        finally:
            for server in v.servers.values():
                server.kill()
                server.wait()
with real(regions=("west", "east")) as c:
    time.sleep(8)
    sys.exit(reorders(c.port("west-1"), lambda port: c.stop(c.node_at(port))))
