# An import cut over from a primary that had been replaced

**Found by** a model, testing imports with Sentinel.

**The problem.** Four seconds after `SENTINEL FAILOVER`, an import said that the cluster had every change. It lacked the new primary's write.

**The cause.** Sentinel tells the old primary only some seconds after it has promoted the replica.

**The fix.** When a primary loses a replica, the import asks that one. If it has become a primary with the same history, the import waits until the source is its replica.

**The cost.** A replica that is split off on purpose stops the import after two minutes, and the same command goes on. One that the import cannot reach, or never saw, tells it nothing.

**Test.** `TestAnImportKnowsItsSource`.
