"""clients.md: a drained node closes each connection so that "a resend repeats nothing". But it resets a busy ioredis connection 50 ms after its
last replies. A Node process whose event loop is busy for that long gets EPIPE before it has read them, and sends those writes again.
Six processes on default settings each send one INCR to each of many keys, in bursts of 100 ms of synchronous work, while a node is replaced.
Needs Node.js and ioredis 6.2 (in NODE_PATH). --control replaces no node. --brief keeps the bursts to 5 ms.
--stop restarts the node with SIGTERM instead, as a rolling upgrade does."""
from lib.dev import *

need_node(os.environ.get("LIB", "ioredis"))
with cluster("--port", "0", "--memory", "128MiB") as c:
    time.sleep(3)
    victim, other = c.nodes("us-west")[:2]
    apps = [(mode, subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", victim["addr"].split(":")[1], mode, f"app{i}", "5" if "--brief" in sys.argv else "100"],
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)) for i, mode in enumerate(["standalone", "cluster"] * 3)]
    try:
        time.sleep(3)
        if "--stop" in sys.argv:
            os.kill(victim["pid"], signal.SIGTERM)
            time.sleep(2)
            until_answered(lambda: Error() if c.nodes("us-west")[0]["state"] == "running" else "", 20, "the node did not stop")  # or else it is never started
            c.fault("start", victim["name"])
        elif "--control" not in sys.argv:
            c.fault("spawn", "us-west")
            order = [c.binary, "nodes", "replace", victim["name"], c.nodes("us-west")[-1]["name"], "--addr", other["addr"]]
            until_answered(lambda: Error(r.stderr) if (r := subprocess.run(order, capture_output=True, text=True)).returncode else "", 60, "no replacement")
        time.sleep(6)
        results = [(mode, json.loads(app.communicate(timeout=30)[0])) for mode, app in apps]
    finally:
        for _, app in apps:
            app.kill()
    for result in results:
        print(*result)
    twice = sum(r["twice"] for _, r in results)
    print(f"{twice} of {sum(r['sent'] for _, r in results)} INCRs ran twice")
    sys.exit(twice > 0)
