"""The Go client is given each region's gateway. All nodes of us-west die, and its gateway lives on, beside the application.
The client never moves to us-east. Each write takes about 1.4 s through the gateway, so with a deadline of 1 s all end unknown.
With --two it is given the nodes, of which two die. With --control it is given the nodes, all three die, and it moves at once."""
from lib.go_client import *

KEY, two, control = "cart:{us-west/ada}", "--two" in sys.argv, "--control" in sys.argv
with cluster("--memory", "128MiB", "--shards", "2") as c, contextlib.ExitStack() as undo:
    for r in REGIONS:
        undo.callback(subprocess.Popen([c.binary, "gateway", "--config", f"{c.dir}/gateway-{r}.toml"], stderr=subprocess.DEVNULL).kill)
    app = GoClient(c, "nodes" if two or control else "gateways")
    time.sleep(2)
    for _ in range(5):
        need(not (r := app("Write", KEY, ("INCR", KEY), seconds=20))["error"], f"the trial is void: {r}")
    c.fault("kill", *(["us-west-1", "us-west-2"] if two else ["us-west"]))
    east = c.conn("us-east")
    until_answered(lambda: east("INCR", KEY), 30, "the trial is void: no takeover")
    time.sleep(3)
    results = [app("Write", KEY, ("INCR", KEY), seconds=1) for _ in range(25)][5:]
    failed = [r["error"] for r in results if r["error"]]
    print(f"{len(failed)} of the last {len(results)} writes failed", *failed[-1:])
    print(f"with a long deadline, one takes {app('Write', KEY, ('INCR', KEY), seconds=10)['seconds']:.2f} s")
    print("straight to us-east, one takes %.0f ms" % timed_ms(lambda: east("INCR", KEY))[1])
    sys.exit(len(failed) > 2)
