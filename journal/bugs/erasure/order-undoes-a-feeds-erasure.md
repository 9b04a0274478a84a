# An order undid an erasure in a feed

A model noted that the gap after an order sends no tombstones. The simulation then showed an erased user's values in `XRANGE`, until `RETAIN` had passed.

**Cause.** The first guess was the gap's own shard, but its erasures come through its log, or with the tombstones of an ordinary gap. The loss is at the stream. If the order takes the stream's shard back to before an erasure arrived, the user's shard has long gone past it.

**Fix.** A shard that holds a stream asks every shard, after such an order, to give all streams its recent tombstones again. Each keeps the request in its progress, so a new relay finishes the job.

**Cost.** One scan of each shard's tombstones. It needs format 7, and the values can be read until it is done.

**Test.** `TestAStreamThatAnOrderTookBackLearnsOfErasuresAgain` in `internal/lab/sim`.
