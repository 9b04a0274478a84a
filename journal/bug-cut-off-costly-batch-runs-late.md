# A cut-off batch of dear requests runs over later writes (open)

**Found by** a model, testing [an earlier fix](bug-cut-off-batch-goes-unnoticed.md) on real processes. redis-py sent 500 `SET`s and large `COPY`s, was cut off, gave up, and had later writes confirmed on another connection. The batch overwrote some 130 of those, in two runs of three.

**Cause,** from reading. A batch that has been let in whole is started again in rounds. Each is a short turn, and the node looks for a cut only after 250 ms of one turn.

**Tried.** Keeping that time across turns while calls are under way. 71 writes were still overwritten. Our guess is that `catchUp` ends the stall at once, as all the input has been read. It would have to last until the queue is empty.

**Test.** `clients/cut_off_costly_batch_runs_late.py` is expected to fail.
