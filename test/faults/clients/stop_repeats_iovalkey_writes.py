"""clients.md: on SIGTERM a node closes each connection between two pipelines, so that a resend repeats nothing. iovalkey sends no CLIENT SETINFO on
its defaults, so the node resets its socket 50 ms after the last replies. A Node process that is busy for that long discards them, and resends the writes.
Eight processes send one INCR to each of many keys, in bursts of 100 ms of synchronous work, through a rolling restart of their region.
Needs Node.js and iovalkey (in NODE_PATH). --control restarts nothing. LIB=ioredis takes that package, which names itself, and passes."""
from lib.real import *

os.environ.setdefault("LIB", "iovalkey")
need_node(os.environ["LIB"])
with real(regions=("us-west", "east", "eu")) as c:
    time.sleep(3)
    apps = [(mode, subprocess.Popen(["node", os.path.dirname(os.path.abspath(__file__)) + "/drain_repeats_ioredis_writes.js", str(c.port("us-west-1")), mode, f"app{i}", "100"],
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)) for i, mode in enumerate(["standalone", "cluster"] * 4)]
    try:
        time.sleep(3)
        for name in c.regions["us-west"]:
            if "--control" not in sys.argv:
                c.stop(name)
                c.start(name)
                need(c.ready(name) and c.healthy("east-1"), "the trial is void: the cluster did not recover")
            time.sleep(3)
        results = [(mode, json.loads(app.communicate(timeout=30)[0])) for mode, app in apps]
    finally:
        for _, app in apps:
            app.kill()
    for result in results:
        print(*result)
    twice = sum(r["twice"] for _, r in results)
    print(f"{twice} of {sum(r['sent'] for _, r in results)} INCRs ran twice")
    sys.exit(twice > 0)
