# A feed's gap could swallow an erasure

**Found by** a model, reading the code of erasure. The simulation then showed it.

**The problem and its cause.** An erasure reaches a feed as an event in the log. If that fell into a gap, the feed went on serving the user's earlier values until `RETAIN` had passed.

**The fix.** A relay that declares a gap first sends each stream the shard's recent tombstones. It cannot tell which of them the stream has had. So each comes with its time, and the user's later writes keep their values.

**The cost.** A scan of the shard's tombstones for each gap. Until an upgrade is finished, none are sent.

**Test.** `TestAFeedsGapSwallowsNoErasure`.
