"""An import follows a source that has no keys yet. Its replica is promoted and takes 50 orders, and the import says so, and is killed.
The old primary gets another replica, and so shows no sign of it. The next run must not exit with 0 without the orders. With --control nothing is promoted."""
from lib.valkey import *

control, keys = "--control" in sys.argv, [f"order:{i}" for i in range(50)]
isolate("-n")
at_once = ("--repl-diskless-sync-delay", "0")


@contextlib.contextmanager
def replica(port):
    with valkey(*at_once, "--replicaof", "127.0.0.1", "7000", port=port) as server:
        until_answered(lambda: "master_link_status:up" in server.ask("INFO", "replication") or Error(), 30, "the trial is void: the replica never synced")
        yield server


@contextlib.contextmanager
def importing(c, *flags):
    run = subprocess.Popen([c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1"), *flags],
                           cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    (watchdog := threading.Timer(100, run.kill)).start()
    try:
        yield run
    finally:
        watchdog.cancel(), run.kill(), run.wait()


says = lambda run, words: any(print(line, end="") or words in line for line in run.stdout)
with real(shards=1, regions=("west", "east")) as c, valkey(*at_once) as primary, replica(7001) as first:
    with importing(c, "--follow") as run:
        need(says(run, "Following:"), "the trial is void: the import never followed")
        if not control:
            first.ask("REPLICAOF", "NO", "ONE")
            run.send_signal(signal.SIGUSR1)
            need(says(run, "has become a primary"), "the trial is void: the import did not see the promotion")
    (primary if control else first).ask("MSET", *(word for key in keys for word in (key, "paid")))
    with replica(7002), importing(c) as run:
        if says(run, "has become a primary"):
            sys.exit(control)
        copied = until_answered(lambda: c.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("paid")
        print(f"exit {run.wait()}; the cluster has {copied} of {len(keys)} orders")
        sys.exit(run.returncode != 0 or copied != len(keys))
