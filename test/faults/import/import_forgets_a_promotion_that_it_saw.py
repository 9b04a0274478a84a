"""moving-data.md: the import stops if "a replica that this import has seen has become a primary", and after `Cut over` "the cluster has every change".

An import follows a primary that a real Sentinel watches. SENTINEL FAILOVER promotes the replica, which confirms 50 more orders, and the import says that it has seen that.
The new primary then stops, with those orders on its disk, before Sentinel has demoted the old one. The import must not exit with 0 without them. With --control it does not stop."""
from lib.valkey import *

control = "--control" in sys.argv
isolate("-n")
saving = ("--appendonly", "yes", "--appendfsync", "always", "--repl-diskless-sync-delay", "0")
with (real(shards=1, regions=("west", "east")) as c, valkey(*saving) as primary, valkey(*saving, "--replicaof", "127.0.0.1", "7000", port=7001) as replica):
    until_answered(lambda: "master_link_status:up" in replica.ask("INFO", "replication") or Error(), 20, "the trial is void: the replica never synced")
    open(f"{c.dir}/sentinel.conf", "w").write("port 7002\nbind 127.0.0.1\nsentinel monitor shop 127.0.0.1 7000 1\n")
    sentinel = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), f"{c.dir}/sentinel.conf", "--sentinel"], cwd=c.dir, stdout=subprocess.DEVNULL)
    order = lambda *words: until_answered(lambda: Conn("127.0.0.1:7002")("SENTINEL", *words, "shop"), 20, "the trial is void: no Sentinel")
    leader = lambda: ":".join(order("get-master-addr-by-name"))
    keys = [f"order:{i}" for i in range(150)]
    Conn(leader()).load([*(("SET", key, "paid") for key in keys[:100]), ("WAIT", 1, 3000)])
    run = subprocess.Popen([c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    watchdog = threading.Timer(170, run.kill)
    watchdog.start()
    try:
        need(any(line.startswith("Following:") for line in run.stdout), "the trial is void: the import never followed")
        order("FAILOVER")
        need(c.wait(lambda: leader().endswith("7001"), 40), "the trial is void: no failover")
        Conn(leader()).load(("SET", key, "paid") for key in keys[100:])
        print(next(line for line in run.stdout if "has become a primary" in line), end="")
        control or (replica.process.terminate(), replica.process.wait())
        run.send_signal(signal.SIGUSR1)
        print(*run.stdout.read().splitlines()[-4:], sep="\n")
        run.wait()
        copied = until_answered(lambda: c.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("paid")
        if not control:
            replica.options = saving  # as Sentinel rewrites a server's file
            replica.start()
        print(f"exit {run.returncode}; Sentinel's primary, {leader()}, has {Conn(leader())('DBSIZE')} orders, and the cluster {copied}")
    finally:
        watchdog.cancel(), run.kill(), sentinel.kill()
    sys.exit(run.returncode == 0 and copied != len(keys))
