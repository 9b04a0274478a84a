# Two kinds of leftover file escaped a purge

**Found by** a model, testing the store, which saw each once.

**The problem and its causes.** A table that a kill had left staged stayed until a checkpoint of both banks, which may never come. The files of a copy stay for five minutes, and did not count in `homestead_purges_due`.

**The fix.** Every checkpoint deletes both staged tables. A shard that has had an erasure counts as due while it has such files. Deleting them in the purge would have kept a long copy from ever resuming.

**Tests.** `TestACheckpointDeletesTheTableThatACrashLeftStaged` and `TestAPurgeIsDueWhileTheFilesOfACopyAreLeft`.
