# A cut-off batch of dear requests ran over later writes

**Found by** a model, testing [an earlier fix](cut-off-batch-goes-unnoticed.md) on real processes. redis-py sent 500 `SET`s and large `COPY`s, was cut off, gave up, and had later writes confirmed on another connection. The batch overwrote some 130 of those, in two runs of three. With no fault, a client that only closed its connection lost about 200.

**Cause.** A batch that has been let in whole is started again in rounds. Only the reading of input looked for a cut or a reset, and that was long over.

**Fix.** Each round first asks whether the socket has failed or its client is cut off. If so, the calls keep their refusals. A client that has only shut its sending side is served to the end.

**What failed.** Stalling the connection, as the reading does, with the time of the last look kept across turns. 71 writes were still overwritten, probably as `catchUp` ends a stall at once when all the input has been read. A round that asks for itself needs no state.

**Cost.** A system call for each round. A client that sends such a batch and closes without reading no longer has all of it run, as was already so for a batch that had not been let in whole.

**Not covered.** The calls of the round that is under way still run, until their deadline. A client that closes with nothing unread is missed only once a reply has met its reset.

**Tests.** `TestARoundIsSentAgainOnlyForAClientThatIsStillThere`, `clients/cut_off_costly_batch_runs_late.py` and `clients/closed_costly_batch_runs_late.py`.
