"""moving-data.md: after `Cut over` "the cluster has every change".

An import follows a primary that a real Sentinel watches, and has seen its replica. The primary crashes, Sentinel promotes the replica, and the application gets 50 more
orders confirmed there. It is stopped, and the operator asks for the cut-over. The old primary restarts with all its data. The import must not exit with 0 without those orders.
With --control the primary is only paused meanwhile. With --rdb it stops cleanly and restarts on its snapshot, in place of an append-only file."""
from lib.valkey import *

control, rdb = "--control" in sys.argv, "--rdb" in sys.argv
isolate("-n")
saving = ("--save", "3600 1") if rdb else ("--appendonly", "yes", "--appendfsync", "always")
with (real(shards=1, regions=("west", "east")) as c, valkey("--repl-diskless-sync-delay", "0", *saving) as primary, valkey("--replicaof", "127.0.0.1", "7000", port=7001) as replica):
    until_answered(lambda: "master_link_status:up" in replica.ask("INFO", "replication") or Error(), 20, "the trial is void: the replica never synced")
    open(f"{c.dir}/sentinel.conf", "w").write("port 7002\nbind 127.0.0.1\nsentinel monitor shop 127.0.0.1 7000 1\nsentinel down-after-milliseconds shop 5000\n")
    sentinel = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), f"{c.dir}/sentinel.conf", "--sentinel"], cwd=c.dir, stdout=subprocess.DEVNULL)
    leader = lambda: ":".join(until_answered(lambda: Conn("127.0.0.1:7002")("SENTINEL", "get-master-addr-by-name", "shop"), 10, "the trial is void: no Sentinel"))
    keys = [f"order:{i}" for i in range(150)]
    Conn(leader()).load([*(("SET", key, "paid") for key in keys[:100]), ("WAIT", 1, 3000)])
    run = subprocess.Popen([c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    watchdog = threading.Timer(170, run.kill)
    watchdog.start()
    try:
        need(any(line.startswith("Following:") for line in run.stdout), "the trial is void: the import never followed")
        primary.pause() if control else (primary.process.terminate() if rdb else primary.process.kill(), primary.process.wait())
        need(c.wait(lambda: leader().endswith("7001"), 40), "the trial is void: no failover")
        Conn(leader()).load(("SET", key, "paid") for key in keys[100:])
        run.send_signal(signal.SIGUSR1)
        primary.resume() if control else primary.start()
        print(*run.stdout.read().splitlines()[-6:], sep="\n")
        run.wait()
        copied = until_answered(lambda: c.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("paid")
        print(f"exit {run.returncode}; Sentinel's primary has {Conn(leader())('DBSIZE')} orders, and the cluster {copied}")
    finally:
        watchdog.cancel(), run.kill(), sentinel.kill()
    sys.exit(run.returncode == 0 and copied != len(keys))
