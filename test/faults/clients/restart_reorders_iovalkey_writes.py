"""A cluster client on its defaults sends RPUSHes without waiting for each, through a rolling restart. With iovalkey, confirmed ones are stored behind
later ones, with no error. Needs Node.js and iovalkey (in NODE_PATH). --control restarts nothing. --lib=NAME takes ioredis or redis, which pass.
--valkey does the same to a primary and two replicas of Valkey. With --hand-over, each does that before it stops."""
from lib.real import *
import tempfile

libs = [a[6:] for a in sys.argv if a.startswith("--lib=")] or ["iovalkey"]


def trial(port, restarts):
    apps = [(lib, subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", lib, "cluster", str(port), f"{lib}{i}", "0"],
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


def on_valkey(folder):
    ports, servers = (14191, 14192, 14193), {}
    ask = lambda port, *words: Conn(f"127.0.0.1:{port}")(*words)

    def start(port):
        os.makedirs(f"{folder}/{port}", exist_ok=True)
        servers[port] = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", str(port), "--cluster-enabled", "yes",
                                          "--appendonly", "yes", "--repl-diskless-sync-delay", "0"], cwd=f"{folder}/{port}", stdout=subprocess.DEVNULL)
        time.sleep(3)

    def restart(port):
        if "--hand-over" in sys.argv:
            ask(ports[(ports.index(port) + 1) % 3], "CLUSTER", "FAILOVER")
            time.sleep(1)
        servers[port].terminate()
        servers[port].wait()
        start(port)

    try:
        for port in ports:
            start(port)
            ask(port, "CLUSTER", "MEET", "127.0.0.1", ports[0])
        ask(ports[0], "CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        time.sleep(3)
        for port in ports[1:]:
            ask(port, "CLUSTER", "REPLICATE", ask(ports[0], "CLUSTER", "MYID"))
        time.sleep(3)
        trial(ports[0], [lambda port=port: restart(port) for port in ports])
    finally:
        for server in servers.values():
            server.kill()


need_node(*libs)
if "--valkey" in sys.argv:
    with tempfile.TemporaryDirectory() as folder:
        on_valkey(folder)
with real() as c:
    def restart(name):
        c.stop(name)
        time.sleep(7)
        c.start(name)
        need(c.ready(name) and c.healthy("east-1"), "the trial is void: the cluster did not recover")

    time.sleep(3)
    trial(c.port("west-1"), [lambda name=name: restart(name) for name in c.regions["west"]])
