"""Leads move to a new node while ioredis clients are idle. Each then writes for many users, and awaits nothing. No write may be out of order or refused.
With --warm, the clients have used the shards before. With --equal, a user's writes are all the same INCR. --control moves nothing.
With --held, each client writes twice, and takes a new map in between, while the first reply is held up. That write may then be refused.
--valkey does the same to Valkey Cluster, with CLUSTER FAILOVER. Needs ioredis in NODE_PATH."""
from lib.valkey import *

need_node("ioredis")
for option in "warm", "equal", "held":
    if f"--{option}" in sys.argv:
        os.environ[option.upper()] = "1"


def trial(port, move):
    """Returns whether the clients were disturbed by a function, which returns whether it has moved a lead."""
    with subprocess.Popen(["node", os.path.abspath(__file__)[:-2] + "js", port], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as app:
        try:
            need(app.stdout.readline() == "ready\n", "the trial is void: the clients did not connect")
            need("--control" in sys.argv or move(), "the trial is void: no lead moved")
            result = json.loads(app.communicate("\n", timeout=120)[0])
        finally:
            app.kill()
    print(result)
    return result["wrong"] + result["refused"] > 0


if "--valkey" in sys.argv:
    with replicated_valkey() as v:
        def fail_over():
            v.ask(v.ports[1], "CLUSTER", "FAILOVER")
            time.sleep(4)
            return v.ask(v.ports[1], "ROLE")[0] == "master"
        sys.exit(trial(str(v.ports[0]), fail_over))
with cluster("--memory", "128MiB", "--shards", "12") as c:
    c.fault("spawn", "us-west")
    time.sleep(5)
    first, extra, probe = c.nodes("us-west")[0], c.nodes("us-west")[3], c.conn("us-west")

    def add():
        before = probe.layout()
        subprocess.run([c.binary, "nodes", "add", extra["name"], "--addr", first["addr"]], check=True, capture_output=True)
        time.sleep(4)
        return probe.layout() != before

    disturbed = trial(first["addr"].split(":")[1], add)
    print(f"{c.total('redirects_total'):.0f} requests were redirected")
    sys.exit(disturbed)
