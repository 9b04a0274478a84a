# An import cut over from a primary that had been replaced

**Found by** a model, testing imports with Sentinel.

**The problem.** Four seconds after `SENTINEL FAILOVER`, an import said that the cluster had every change. It lacked the new primary's write.

**The cause.** Sentinel tells the old primary only some seconds after it has promoted the replica.

**The fix.** When a primary loses a replica, the import asks that one. If it has become a primary with the same history, the import waits until the source is its replica.

At first it asked only once, and then forgot the replica. But one that is cut off is lost well before it is promoted. A model showed that with `import_misses_a_cut_off_replicas_promotion.py`: the import exited with 0, and 100 of 150 orders. Now it asks at every survey, also if the primary lists the replica but has not heard from it for 3 s, or if the source is another replica. One that is out of reach may have been promoted, so the import waits for that too.

A new run then knew only the replicas that it saw. Now the state file has those of earlier runs. For one that no run has seen, the import looks at what a primary without replicas still shows:

- It has answered `PSYNC`, and still has its backlog, which it keeps for an hour. `redis-cli --rdb` sends `SYNC`, and so does not count.
- A Sentinel is subscribed to it, and it has not been made the primary since it started. That covers a primary that has just restarted. Sentinels reconnect within a second, so a first run waits until such a server is 3 s old.

A model that tested this stopped the new primary just after the import had seen it, and it then passed for a replica that had ended (`import_forgets_a_promotion_that_it_saw.py`). Now a promotion is remembered, in the state file too, until that server shows the source's history again.

An import that had yet to write stored nothing, so as to leave no file behind. Its next run then forgot the promotion, and cut over from the old primary if that had another replica. Now a replica that is promoted or out of reach is always stored, also by `--check`. On v0.8.0, `import/empty_import_forgets_a_promotion.py` ends with exit 0 and none of 50 orders.

**The cost.** A replica that is split off on purpose, or whose machine is gone, stops the import until the operator gives `--accept-lost-replicas`. So does a Sentinel that watches a lone server.

**What is left.** Two failovers from before the first run leave no trace on the old primary:

- It still has another replica. Its `INFO` is then that of a primary whose only replica has once reconnected. Refusing whenever it counts more syncs than replicas would refuse nearly every primary that has run for long.
- It is cut off from its Sentinels, and has restarted or been alone for an hour. It is then just like a lone server.

Sentinel ends the first within seconds, unless it is cut off too.

**Tests.** `TestAnImportKnowsItsSource` and `TestAnImportCutsOverOnlyFromThePrimary`, whose last case is expected to fail.
