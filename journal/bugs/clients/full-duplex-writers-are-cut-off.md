# Full-duplex go-redis is cut off if its requests are of one size (open)

**Found by** a model, testing [an earlier fix](cutoff-outlives-its-batch.md) on real processes, with no fault. 200 callers that each stored 1,026 bytes at a time got `TRYAGAIN: batch too long` after 3 s. No release had it.

**Cause.** The node told new requests from the rest of a pipeline by the sizes of its reads. Requests of 512 bytes or more, in multiples of four, could be a pipeline's packets, and so never counted as new.

**Tried, and undone.** go-redis times a pipeline's sending, and then its reading afresh, and while the node keeps up, refusals hasten neither. So the cutoff was put off until half a second after the node had last started all that had come. That cured this, but another model then had a pipeline of 600 `INCR`s and large `COPY`s run three to five times, on go-redis's defaults. Every wake-up counted as keeping up, also one that only sent declined calls again. A refusal is the lesser bug.

**Tried, and not kept.** Counting only wake-ups that bring new input cures the script. But a pipeline of 3 MB that lay in its sender's socket, and arrived over 4 s in bursts of 40 kB, then credited 2,879 of 3,000 users twice when their home was paused. Today it is cut off, and credits none twice.

Counting only input that follows a whole request passed both. By reading, it would still let a pipeline whose requests are in step with its packets run twice, which no run has shown. A refusal is the lesser bug, so that was left out too.

**Tests.** `TestGoRedisIsNotCutOffWhileTheNodeKeepsUp` and `clients/full_duplex_writers_are_cut_off.py` are expected to fail. `TestWakingABatchDoesNotPutOffItsCutoff` and `clients/costly_batch_outlasts_the_cutoff.py` fail with that attempt.

**Since replaced.** The mechanism above and its Go tests are gone: see [the two rules](../../decisions/no-cause-to-resend.md) that took their place.
