"""moving-data.md: the import waits for a source "whose replica has just become a primary", and after `Cut over` "the cluster has every change".

An import follows a primary that a real Sentinel watches. The primary is cut off from its replica and from Sentinel, though not from the import.
Sentinel promotes the replica, and the application, which asks Sentinel, gets 50 more orders confirmed there. It is then stopped, and the operator cuts over.
The import must not exit with 0 without those orders. With --control the replica's link stays up until its promotion."""
from lib.valkey import *

control = "--control" in sys.argv
isolate("-n")
nft = lambda text: subprocess.run(["nft", text], check=True)
with (real(shards=1, regions=("west", "east")) as c, valkey("--repl-diskless-sync-delay", "0", "--protected-mode", "no") as primary,
      valkey("--replicaof", "127.0.0.1", "7000", "--bind-source-addr", "127.0.0.2", "--replica-announce-ip", "127.0.0.1", "--protected-mode", "no", port=7001) as replica):
    until_answered(lambda: "master_link_status:up" in replica.ask("INFO", "replication") or Error(), 20, "the trial is void: the replica never synced")
    open(f"{c.dir}/sentinel.conf", "w").write("port 7002\nbind 127.0.0.1\nbind-source-addr 127.0.0.3\nsentinel monitor shop 127.0.0.1 7000 1\nsentinel down-after-milliseconds shop 5000\n")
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
        far = "127.0.0.3" if control else "127.0.0.2, 127.0.0.3"
        nft(f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp flags rst accept; ip saddr {{ {far} }} tcp dport 7000 reject with tcp reset; ip daddr {{ {far} }} tcp sport 7000 reject with tcp reset; }}; }}")
        primary.ask("PUBLISH", "any", "traffic")  # so that it notices at once, as a busy one does
        need(c.wait(lambda: leader().endswith("7001"), 40), "the trial is void: no failover")
        Conn(leader()).load(("SET", key, "paid") for key in keys[100:])
        nft("delete table inet cut")  # the network is whole again before the cut-over
        run.send_signal(signal.SIGUSR1)
        print(*run.stdout.read().splitlines()[-6:], sep="\n")
        run.wait()
        copied = until_answered(lambda: c.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("paid")
        print(f"exit {run.returncode}; Sentinel's primary has {Conn(leader())('DBSIZE')} orders, and the cluster {copied}")
    finally:
        watchdog.cancel(), run.kill(), sentinel.kill()
    sys.exit(run.returncode == 0 and copied != len(keys))
