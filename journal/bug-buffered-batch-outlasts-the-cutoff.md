# A go-redis pipeline on a slow link runs twice (open)

**Found by** a model, testing go-redis's cutoff on real processes. A pipeline of 6,000 `INCR`s took 4 s to arrive, and its users' home was paused for 2 s near the end. go-redis sent it all again, and 5,900 users were credited twice, with no error. v0.5.0 does the same.

**Cause,** from reading. go-redis's socket takes the whole pipeline at once, so its 5 s run while the link delivers it. The node keeps up with such a sender, does not take it for a batch, and so starts the cutoff's time afresh.

**Not tried.** Timing every stream that never falls silent would refuse [go-redis's shared connections](bug-full-duplex-writers-are-cut-off.md). A cure has to tell the two apart.

**Test.** `clients/buffered_batch_outlasts_the_cutoff.py` is expected to fail.
