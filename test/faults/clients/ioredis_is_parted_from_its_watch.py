"""ioredis sends a transaction on another connection than its WATCH. It must not overwrite the deposit that was made in between.
The cases are a map that names another node, as an old one does; a stall of the node; and a clean restart, in either mode,
while the application does nothing. --control leaves the node and the map alone."""
from lib.real import *

control = "--control" in sys.argv


def runs_unguarded(mishap):
    app = subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", mishap, str(c.port("west-1"))],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(port := app.stdout.readline(), "the client could not begin")
        node = c.node_at(int(port))
        if mishap == "stall":
            c.procs[node].send_signal(signal.SIGSTOP)
            time.sleep(3)
        elif mishap in ("restart", "standalone"):
            c.stop(node)
            c.start(node)
            need(c.ready(node), "the node did not return")
            time.sleep(16)
        outcome = app.communicate(timeout=30)[0].strip()
        c.procs[node].send_signal(signal.SIGCONT)
        print(f"{mishap}: {outcome}", flush=True)
        need(outcome, "the client failed")
        return outcome == "ran"
    finally:
        app.kill()


need_node("ioredis")
with real(regions=("west", "east")) as c:
    time.sleep(8)
    sys.exit(any([runs_unguarded(mishap) for mishap in (["none"] if control else ["old-map", "restart", "standalone", "stall"])]))
