# A cut went unnoticed until the next read

**Found by** a model, testing [an earlier fix](cut-off-batch-runs-late.md) on real processes. A redis-py client was cut off amid a batch of small writes and `SCAN`s, gave up, and had 100 orders set to `shipped` on another connection. The batch overwrote them all.

**Cause.** The node looked for a cut only between two reads, and 32 KiB can hold hundreds of waits.

**Fix.** It also looks before a call, once in each 250 ms for which the connection has been busy.

**Turned down.** Also taking a sender for cut off if it halts amid a request with replies unread, as a shut window is probed ever more rarely. A trial of that case on real processes overwrote nothing without the rule, which would have refused senders that only halt.

**Cost.** Four system calls a second for such a connection. An outage of over a second now fails the rest of a small, slow pipeline too.

**Tests.** `TestWhatWasReadOfAClientThatIsCutOffRunsNoFurther` and `clients/cut_off_small_writes_run_late.py`.
