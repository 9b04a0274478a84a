"""An ioredis 5 or iovalkey cluster client, on its defaults, is idle while its node is restarted with SIGTERM. It drops that node from its pool, asks for no new
map, and from then on sends every command to a random one of the "replicas", which run them all. So long after the cluster is healthy again, and with
no error, WATCH and EXEC go to different nodes and deposits are overwritten, and writes that were sent together are reordered.
Needs Node.js, and in NODE_PATH `npm i iovalkey ioredis5@npm:ioredis@5`. ioredis 6.2 (--lib=ioredis) is not affected.
--control restarts another node than the client's. --kill uses SIGKILL. --lib=NAME takes another package."""
from lib.real import *

libs = [a[6:] for a in sys.argv if a.startswith("--lib=")] or ["ioredis5", "iovalkey"]
need_node(*libs)
with real() as c:
    time.sleep(3)
    apps = [subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", lib, str(c.port("west-1"))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for lib in libs]
    try:
        used = {c.node_at(int(app.stdout.readline())) for app in apps}
        victim = next(n for n in c.regions["west"] if (n in used) != ("--control" in sys.argv))
        c.stop(victim, sig=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        c.start(victim)
        need(c.ready(victim) and c.healthy("west-1"), "the trial is void: the cluster did not recover")
        time.sleep(5)
        results = [json.loads(app.communicate("go\n", timeout=90)[0]) for app in apps]
    finally:
        for app in apps:
            app.kill()
    for lib, r in zip(libs, results):
        print(lib, r)
    sys.exit(any(r["unguarded"] or r["missedOwnWrite"] or r["oldValueWon"] for r in results))
