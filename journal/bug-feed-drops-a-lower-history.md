# After an order, a feed dropped all of a shard's later changes

**Found by** a model, testing folders and feeds, with `test/faults/events/feed_goes_silent_after_an_order.py`.

**How it showed.** A shard's nodes came back on disk snapshots from before some power cuts, and the operator followed status. The reader got its `GAP`, and then no later write of that shard, with no further error.

**Cause.** A stream leaves out what its cursor for a shard covers. [The repair after an order](bug-feed-silent-after-an-order.md) forgot that cursor only if its epoch was far above the shard's, as after `start-empty`. The snapshots had missed a few leaps, so the new history began just below it.

**Fix.** The stream forgets any cursor that is beyond what the relay has applied. The repair has just written to every lane, so that covers all that was ever delivered from the history that the shard has kept.

**Cost.** The changes since the shard's stored progress may come again after the `GAP`.

**Tests.** `TestAStreamTakesANewHistoryThatBeginsJustBelowItsCursor`, `TestAnOrderThatGaveUpNoChangeRepeatsNone`, and that script.
