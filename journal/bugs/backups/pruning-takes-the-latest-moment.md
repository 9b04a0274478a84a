# Pruning deleted the last moment that all shards had

**Found by** a model, testing backups, with `test/faults/restore/keep_deletes_the_latest_moment.py`.

**The problem.** One shard's backup stopped for longer than `keep`. The shards then had no moment in common.

**The cause.** Each follower pruned by its own shard's end.

**The fix.** The cutoff never passes the latest moment of all shards. A process looks for that only when it has something to delete, and remembers it.

**The cost.** While one shard is stalled, the others keep more than `keep`. Status says that the backup is failing.

**Test.** `TestPruningSparesTheLatestMomentOfAllShards`.
