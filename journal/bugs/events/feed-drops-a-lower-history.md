# After an order, a feed dropped all of a shard's later changes

**Found by** a model, testing folders and feeds, with `test/faults/events/feed_goes_silent_after_an_order.py`.

**How it showed.** A shard's nodes came back on disk snapshots from before some power cuts, and the operator followed status. The reader got its `GAP`, and then no later write of that shard, with no further error.

**Cause.** A stream leaves out what its cursor for a shard covers. [The repair after an order](feed-silent-after-an-order.md) forgot that cursor only if its epoch was far above the shard's, as after `start-empty`. The snapshots had missed a few leaps, so the new history began just below it.

**Fix.** The stream forgets any cursor that is beyond what the relay has applied. The repair has just written to every lane, so that covers all that was ever delivered from the history that the shard has kept.

**A second order.** A model that tested this put the stream's own shard back on snapshots from before the first order. That brought the old cursor back, and the source had no cause to repair again. So each batch now has the date of its shard's last order, and a stream forgets a cursor that is from before it. The script does that with `--twice`.

At first that was the date of any order, even one under v0.7.0, which no stream had stored. So every stream forgot its cursor at `finish-upgrade`, and a relay that took over just then repeated changes under new versions. A model showed that with `events/finish_upgrade_replays_a_feed.py`. The shard's progress now says which date the streams were given: `TestABatchHasTheDateOnlyOfAnOrderThatItsStreamHasStored`.

**Cost.** The changes since the shard's stored progress may come again after the `GAP`. The date needs format 7, so a second order is not covered if the first came before `finish-upgrade`.

**Tests.** `TestAStreamTakesANewHistoryThatBeginsJustBelowItsCursor`, `TestAStreamThatMissedAnOrderTakesTheNewHistory`, `TestAnOrderThatGaveUpNoChangeRepeatsNone`, and that script.
