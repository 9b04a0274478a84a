"""moving-data.md: "If the source has restarted without its data, the cluster has the only copies. So the import stops if most of the copied keys
are gone or different in a restarted source."

A Valkey primary with a replica saved its last snapshot when it had 10 orders. It has 1,000 when an import follows it. It is killed, and restarts.
The import must keep its 1,000 copies. With --control the primary has no replica."""
from lib.valkey import *

control = "--control" in sys.argv
with (real(shards=1, regions=("west", "east")) as c, valkey("--repl-diskless-sync-delay", "0") as primary,
      valkey(*([] if control else ["--replicaof", "127.0.0.1", "7000"]), port=7001) as replica):
    until_answered(lambda: control or "master_link_status:up" in replica.ask("INFO", "replication") or Error(), 20, "the trial is void: the replica never synced")
    keys, app = [f"order:{i}" for i in range(1000)], Conn("127.0.0.1:7000")
    app.load([*(("SET", key, "paid") for key in keys[:10]), ("SAVE",), *(("SET", key, "paid") for key in keys[10:])])
    run = subprocess.Popen([c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    copied = lambda: until_answered(lambda: c.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("paid")
    watchdog = threading.Timer(90, run.kill)
    watchdog.start()
    try:
        need(any(line.startswith("Following:") for line in run.stdout) and copied() == len(keys), "the trial is void: the import never followed")
        primary.process.kill(), primary.process.wait(), primary.start()
        time.sleep(10)
        run.send_signal(signal.SIGUSR1)
        print(run.stdout.read())
        run.wait()
    finally:
        watchdog.cancel(), run.kill()
    print(f"exit {run.returncode}; the primary has {primary.ask('DBSIZE')} orders, its replica {replica.ask('DBSIZE')}, and the cluster {copied()}")
    sys.exit(copied() != len(keys))
