# Full-duplex go-redis was cut off if its requests were of one size

**Found by** a model, testing [an earlier fix](bug-cutoff-outlives-its-batch.md) on real processes, with no fault. 200 callers that each stored 1,026 bytes at a time got `TRYAGAIN: batch too long` after 3 s. No release had it.

**Cause.** The node told new requests from the rest of a pipeline by the sizes of its reads. Requests of 512 bytes or more, in multiples of four, could be a pipeline's packets, and so never counted as new.

**Fix.** The node need not know which it is. go-redis times a pipeline's sending, and then its reading afresh. While the node keeps up, refusals hasten neither. So the cutoff is put off until half a second after the node last had started all that had come, with no replies left over. It is not put off once the backlog is full, as that holds the sender up.

**Turned down.** Starting the whole 3 s afresh at each such time, in which the node could hold a sender up past its timeout.

**Cost.** A pipeline that its link alone keeps from being sent in 5 s is sent again, as before, but more of it has then run.

**Not covered.** A shared connection that the node falls half a second or a full backlog behind with is refused as a batch is, unless its sizes have shown new requests in the last 3 s. `TestASharedGoRedisConnectionOutlastsAShortLag` is expected to fail.

**Tests.** `TestGoRedisIsNotCutOffWhileTheNodeKeepsUp` and `clients/full_duplex_writers_are_cut_off.py`.
