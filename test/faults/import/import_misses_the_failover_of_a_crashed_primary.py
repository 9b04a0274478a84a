"""moving-data.md: after `Cut over` "the cluster has every change".

An import follows a primary that a real Sentinel watches, and has seen its replica. The primary crashes, Sentinel promotes the replica, and the application gets 50 more
orders confirmed there. It is stopped, and the operator asks for the cut-over. The old primary restarts with all its data. The import must not exit with 0 without those orders.
With --control the primary is only paused meanwhile. With --rdb it stops cleanly and restarts on its snapshot, in place of an append-only file."""
from lib.sentinel import *

control, rdb = "--control" in sys.argv, "--rdb" in sys.argv
isolate("-n")
saving = ("--save", "3600 1") if rdb else ("--appendonly", "yes", "--appendfsync", "always")
with (real(shards=1, regions=("west", "east")) as c, valkey("--repl-diskless-sync-delay", "0", *saving) as primary, valkey("--replicaof", "127.0.0.1", "7000", port=7001) as replica,
      following(c, replica, "sentinel down-after-milliseconds shop 5000") as run):
    primary.pause() if control else (primary.process.terminate() if rdb else primary.process.kill(), primary.process.wait())
    write_after_the_failover(c)
    run.send_signal(signal.SIGUSR1)
    primary.resume() if control else primary.start()
    judge(run, orders_copied(c, run))
