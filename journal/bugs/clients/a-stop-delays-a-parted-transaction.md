# A stop made the refusal of a parted transaction late

**Found by** the recorder: one answer in 829,887 took 2.32 s. v0.8.0 does the same.

**The problem.** redis-py's cluster client sends a transaction without a `WATCH` to a node that is stopping, while an older connection has a silent `WATCH` on that partition. The refusal was right, but came after up to 2.36 s, where 1.8 are promised.

**Cause.** A stop holds such a connection's next write until the end of a round, which takes up to 1.6 s. Only then did the guard begin its wait of 0.75 s for the silent `WATCH`.

**Fix.** The hold counts toward that wait, and toward the wait for other nodes' answers. The `WATCH` has had just as long to be heard from, so no more transactions are refused.

**What is left.** The write that follows a hold still gets its whole time. To count the hold there too would leave it 0.16 s, and so end a far home's writes as `UNKNOWN` at every clean stop. A held write that then takes over 0.2 s is therefore answered late. Only redis-py's are held, and by default it has no timeout. A shorter round is no cure, as a round must outlast the 1.5 s of silence that end another connection's pipeline. `TestAHeldWriteOfRedisPyIsAnsweredInTime` shows that the answer may take 3.3 s, and is expected to fail.

**Tests.** `TestTheTimeForWhichAStopHoldsATransactionCountsTowardItsDoubt` and `clients/stop_delays_a_parted_transaction.py`.
