"""moving-data.md: the import waits for a source "whose replica has just become a primary", and after `Cut over` "the cluster has every change".

An import follows a primary that a real Sentinel watches. The primary is cut off from its replica and from Sentinel, though not from the import.
Sentinel promotes the replica, and the application, which asks Sentinel, gets 50 more orders confirmed there. It is then stopped, and the operator cuts over.
The import must not exit with 0 without those orders. With --control the replica's link stays up until its promotion."""
from lib.sentinel import *

control = "--control" in sys.argv
isolate("-n")
nft = lambda text: subprocess.run(["nft", text], check=True)
with (real(shards=1, regions=("west", "east")) as c, valkey("--repl-diskless-sync-delay", "0", "--protected-mode", "no") as primary,
      valkey("--replicaof", "127.0.0.1", "7000", "--bind-source-addr", "127.0.0.2", "--replica-announce-ip", "127.0.0.1", "--protected-mode", "no", port=7001) as replica,
      following(c, replica, "bind-source-addr 127.0.0.3", "sentinel down-after-milliseconds shop 5000") as run):
    far = "127.0.0.3" if control else "127.0.0.2, 127.0.0.3"
    nft(f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp flags rst accept; ip saddr {{ {far} }} tcp dport 7000 reject with tcp reset; ip daddr {{ {far} }} tcp sport 7000 reject with tcp reset; }}; }}")
    primary.ask("PUBLISH", "any", "traffic")  # so that it notices at once, as a busy one does
    write_after_the_failover(c)
    nft("delete table inet cut")  # the network is whole again before the cut-over
    run.send_signal(signal.SIGUSR1)
    judge(run, orders_copied(c, run))
