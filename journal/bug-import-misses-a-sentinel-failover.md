# An import cut over from a primary that had been replaced

**Found by** a model, testing imports with Sentinel.

**The problem.** Four seconds after `SENTINEL FAILOVER`, an import said that the cluster had every change. It lacked the new primary's write.

**The cause.** Sentinel tells the old primary only some seconds after it has promoted the replica.

**The fix.** When a primary loses a replica, the import asks that one. If it has become a primary with the same history, the import waits until the source is its replica.

At first it asked only once, and then forgot the replica. But one that is cut off is lost well before it is promoted. A model showed that with `import_misses_a_cut_off_replicas_promotion.py`: the import exited with 0, and 100 of 150 orders. Now it asks at every survey, also if the primary lists the replica but has not heard from it for 3 s, or if the source is another replica. One that is out of reach may have been promoted, so the import waits for that too.

**The cost.** A replica that is split off on purpose, or whose machine is gone, stops the import after two minutes, and the same command goes on. That works because a new run knows only the replicas that it sees, so one that was lost before it began tells it nothing.

**Test.** `TestAnImportKnowsItsSource`.
