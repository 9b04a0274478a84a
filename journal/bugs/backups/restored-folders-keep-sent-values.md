# Restored folders kept the values that were sent to an erased user

**Found by** a model, testing backups, with `test/faults/restore/restored_folders_keep_an_erased_users_sent_values.py`.

**The problem.** v0.7.0 delivered sends, and its folders were restored with `restore-folders`. After the receiver's erasure the values stayed in the sender's tables, with `homestead_purges_due` at zero.

**The cause.** Such sends are in no list of senders, so [their shards are purged once](../erasure/sent-value-outlasts-an-erasure.md), unless the cluster was founded in format 7. A restore draws a new founding in the newest format, whatever wrote the data.

**The fix.** A restore sets a bit in its founding id, and a cluster with that bit does the purge. The copies' own format would not do, as one may be taken just after `finish-upgrade`, before the purge has been ordered.

**The cost.** After `restore-folders`, each shard that has had a send is rewritten, unless it has had that purge before. An erasure that comes just then may need a second purge, which waits a hundred times as long as the first took. The script at first allowed only for one. With its six nodes on one crowded core, the first took 13 s, so the second was not due for 22 minutes, and the script gave up after 700 s. That is well within the promised day, but the script needs its four cores.

**Test.** `TestAShardThatSentIsPurgedAfterItsFoldersAreRestored`.
