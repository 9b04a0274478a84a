# A resumed restore or export kept a user who was erased meanwhile

**Found by** models, reading the code of backups.

**The problem and its cause.** Each went on after the users that its first run had written, although the backup had since learned of their erasure.

**The fix.** An export notes a digest of the erasures in the shards that it has written, and begins again if that has changed. The run that finishes a whole restore goes through all the backup's erasures, and repeats those that the new cluster lacks. One that resumes a shard erases a user before it writes their tombstone, which would otherwise hide the keys that are there.

**The cost.** One small call for each user who was ever erased.

**Tests.** `TestAResumedExportLeavesOutAUserWhoWasErasedMeanwhile` and `TestAResumedRestoreKeepsHomesAndPinsAndNoErasedUser`.
