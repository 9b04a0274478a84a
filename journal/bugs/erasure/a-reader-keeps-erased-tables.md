# A purge counted as done while a reader kept the old tables

**Found by** a model, tracing a flaky test.

**The problem.** `homestead_purges_due` fell to zero while an erased value was still in a file.

**The cause.** Pebble deletes the tables that a purge has replaced only once their readers have finished, and a backup or a copy of the shard may read for hours.

**The fix.** The shard counts until those tables have gone.

**The cost.** The metric falls later.

**Test.** `TestAPurgeIsDueWhileAReaderKeepsOldTables`.
