"""A drained node closes a connection in place of its next request. If that is a WATCH, ioredis's cluster client sends it again to a random node,
counting on MOVED. Homestead takes it there, EXEC goes to the slot's own node, and so runs unguarded. Default settings, no fault, no error.
Needs Node.js and ioredis 6.2 (in NODE_PATH). --control replaces no node."""
from lib.dev import *

need_node("ioredis")
with cluster("--port", "0", "--memory", "128MiB") as c:
    time.sleep(3)
    victim, other = c.nodes("us-west")[:2]
    app = subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", other["addr"].split(":")[1], victim["cluster_addr"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "ready\n", "the trial is void")
        if "--control" not in sys.argv:
            c.fault("spawn", "us-west")
            order = [c.binary, "nodes", "replace", victim["name"], c.nodes("us-west")[-1]["name"], "--addr", other["addr"]]
            until_answered(lambda: Error(r.stderr) if (r := subprocess.run(order, capture_output=True, text=True)).returncode else "", 60, "no replacement")
        time.sleep(3)
        lost = int(app.communicate(timeout=60)[0])
    finally:
        app.kill()
    print(f"{lost} of 12 watched transactions passed although their key had changed, and overwrote a confirmed deposit")
    sys.exit(lost > 0)
