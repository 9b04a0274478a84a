# A snapshot missed a slow write

A model found it, testing sends and feeds, with `test/faults/events/snapshot_misses_a_slow_write.py`. A script of 400 ms created a key while a feed with `SNAPSHOT` was being created. The feed was `ready`, and never had the key.

**Cause.** A write that runs in the background logs for the feeds that its lane had when it began. The snapshot's scan passed before it was committed.

**Fix.** A draft notes the version of the lane's catalog. One that has writes is run again if that has changed.

**The same mistake elsewhere.** An order reaches a shard's lanes one by one. A user could have a key logged in one lane, move to another that had no feed yet, and delete the key there. The feed kept it for good, as a snapshot finds only what exists. Each lane's owner now copies the shard's latest catalog by itself, and a partition that has moved takes no write until then. The new home always knows of the feed, as that comes before the handoff in the old lane.

**Cost.** While a feed is created or dropped, a slow write may run twice, and so may get `TRYAGAIN`. Writes of users who have moved may wait for a tick.

**Tests.** `TestADraftThatStraddlesAFeedsCreationIsLogged` and `TestAPartitionThatHasMovedHereWaitsForItsFeeds` in `internal/core/sequencer`. In the simulation, background work took no time, which hid the bug. It does in `TestAReadyFeedHasEveryWriteWhateverBefellItsOrders`, which finds the loss by itself: without the check of a draft's catalog, in 5 of its first 12 seeds.
