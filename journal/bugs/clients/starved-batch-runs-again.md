# A batch that waited for room heard nothing, and was sent again

**Found by** a model, testing the store on real processes, with no fault. redis-py with a `socket_timeout` of 5 s sent 5,000 `INCR`s while eight other batches copied large values. Up to 4,263 users were credited two or three times. A client that did not retry had later writes overwritten by its closed connection's batch. v0.5.0 repeats the batch too.

**Cause.** A batch waits for a seat for as long as its window answers anybody. Other batches' rounds take their seats without waiting, and kept the window full for up to 13 s. With no reply to send, the node could not learn that the client had closed, either.

**Fix.** A batch with no call under way that has waited 200 ms gets one seat regardless, if the window has answered anybody meanwhile. So it goes on getting replies. A window that answers nobody still ends in refusals. And the look for a cut before a call now also sees a reset, or the 32 KiB that had been read would trickle on for minutes.

**Cost.** One seat beyond the window for each waiting batch. Such a call may be refused for overload, where it would have waited. None was, in the scripts.

**Not covered.** The batch still makes little progress until the others end. One whose own dear calls wait through several rounds may hear nothing for longer than 2 s.

**Tests.** `TestABatchIsAnsweredWhileOthersKeepItsWindowFull`, `TestWhatWasReadOfAResetConnectionRunsNoFurther`, `clients/starved_batch_repeats.py` and `clients/starved_batch_runs_late.py`.
