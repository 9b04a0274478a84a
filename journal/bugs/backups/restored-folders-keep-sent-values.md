# Restored folders kept the values that were sent to an erased user

**Found by** a model, testing backups, with `test/faults/restore/restored_folders_keep_an_erased_users_sent_values.py`.

**The problem.** v0.7.0 delivered sends, and its folders were restored with `restore-folders`. After the receiver's erasure the values stayed in the sender's tables, with `homestead_purges_due` at zero.

**The cause.** Such sends are in no list of senders, so [their shards are purged once](../erasure/sent-value-outlasts-an-erasure.md), unless the cluster was founded in format 7. A restore draws a new founding in the newest format, whatever wrote the data.

**The fix.** A restore sets a bit in its founding id, and a cluster with that bit does the purge. The copies' own format would not do, as one may be taken just after `finish-upgrade`, before the purge has been ordered.

**The cost.** After `restore-folders`, each shard that has had a send is rewritten, unless it has had that purge before. An erasure that comes just then may need a second purge, which waits a hundred times as long as the first took. The script at first allowed only for one.

**The script needs a quiet disk.** It waits 700 s, so it fails if the first purge takes over about 7 s, though the promise is a day. Only the nodes that had begun that purge before the erasure seem to need the second. The first guess was a lack of processors, but purges are paced by how long the disk's steps take. Each row is one run on a busy host.

| Cores | Folders | The longest first purge | The script |
|--:|---|--:|---|
| 1 | On a shared disk | 14 s | Failed |
| 8 | The same | Not kept | Ran for 714 s, so it presumably failed. Its output was lost. |
| 3 | The same | 5.5 s | Passed in 589 s |
| 1 | In memory | 2.2 s | Passed, 230 s after the erasure |

**Test.** `TestAShardThatSentIsPurgedAfterItsFoldersAreRestored`.
