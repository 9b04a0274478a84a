# A region that could not send gave the wrong error, late

**Found by** a model, testing replication. Every request waited 1.7 s for `no replica of the shard is serving`, where the manual has `this region is cut off from the others`.

**Cause.** The cell still heard its stand-in, and so left its calls to a region that they could not reach.

**Fix.** A stand-in counts only while messages go both ways. **Cost.** None.

**Test.** `TestACellDoesNotLeaveItsCallsToAStandInThatCannotHearIt`.
