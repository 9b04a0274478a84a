# A whole restore succeeded though its writes had been given up

**Found by** a model, testing backups.

**The problem.** A shard of the new cluster was started empty amid a restore. That was resumed, and exited with 0 and 300 of 400 users.

**The cause.** Its note was in another shard, and still called those users done.

**The fix.** The plan has a session token. Each run passes that to every shard, as it begins and before it lifts the fence, and fails on `BADTOKEN`.

**The cost.** After any order that voids tokens, the restore has to begin again in a new cluster, even if none of its writes was lost.

**Tests.** `TestARestoreFailsIfAnyShardHasGivenUpData` and `restore/order_amid_a_whole_restore_passes.py`.
