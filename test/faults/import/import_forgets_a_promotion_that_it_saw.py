"""moving-data.md: the import stops if "a replica that this import has seen has become a primary", and after `Cut over` "the cluster has every change".

An import follows a primary that a real Sentinel watches. SENTINEL FAILOVER promotes the replica, which confirms 50 more orders, and the import says that it has seen that.
The new primary then stops, with those orders on its disk, before Sentinel has demoted the old one. The import must not exit with 0 without them. With --control it does not stop."""
from lib.sentinel import *

control = "--control" in sys.argv
isolate("-n")
saving = ("--appendonly", "yes", "--appendfsync", "always", "--repl-diskless-sync-delay", "0")
with (real(shards=1, regions=("west", "east")) as c, valkey(*saving), valkey(*saving, "--replicaof", "127.0.0.1", "7000", port=7001) as replica,
      following(c, replica) as run):
    ask_sentinel("FAILOVER", 20)
    write_after_the_failover(c)
    print(next(line for line in run.stdout if "has become a primary" in line), end="")
    control or (replica.process.terminate(), replica.process.wait())
    run.send_signal(signal.SIGUSR1)
    copied = orders_copied(c, run)
    if not control:
        replica.options = saving  # as Sentinel rewrites a server's file
        replica.start()
    judge(run, copied)
