"""An ioredis cluster client that refreshes its map on a timer (slotsRefreshInterval; the default in ioredis 4) is turned from node to node for ever on a
healthy cluster, once it has a connection to its "replica". That connection says READONLY, for which the node names itself primary; the former primary then
gets READONLY, and does the same. So WATCH and EXEC go to different nodes, and a confirmed deposit is overwritten, with no error.
The trigger is one PING to each of cluster.nodes(), as a health check sends. --restart has one SIGTERM and restart of the client's node instead, long before.
--control does neither. --lib=NAME takes another package. Needs Node.js, and in NODE_PATH `npm i ioredis iovalkey ioredis5@npm:ioredis@5`."""
from lib.real import *

libs = [a[6:] for a in sys.argv if a.startswith("--lib=")] or ["ioredis5"]
restart = "--restart" in sys.argv and "--control" not in sys.argv
ping = "no" if restart or "--control" in sys.argv else "ping"
need_node(*libs)
with real() as c:
    time.sleep(3)
    apps = [subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", lib, str(c.port("west-1")), ping], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for lib in libs]
    try:
        used = {c.node_at(int(app.stdout.readline())) for app in apps}
        if restart:
            victim = next(n for n in c.regions["west"] if n in used)
            c.stop(victim)
            time.sleep(3)
            c.start(victim)
            need(c.ready(victim) and c.healthy("west-1"), "the trial is void: the cluster did not recover")
            time.sleep(15)
        for app in apps:
            app.stdin.write("go\n")
            app.stdin.flush()
        results = [json.loads(app.stdout.readline()) for app in apps]
    finally:
        for app in apps:
            app.kill()
    for lib, r in zip(libs, results):
        print(lib, r)
    sys.exit(any(r["unguarded"] or r["outOfOrder"] for r in results))
