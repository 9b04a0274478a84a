# Only the last of a user's pipelined ONCE writes was sent again

**Found by** a model, testing everyday use.

**How it showed.** Five `ONCE` writes for one user were in a pipeline when the shard's leader died. Four ended in `UNKNOWN`, although the manual says that they are sent again.

**Cause.** The router cannot know which of them ran. If the first was refused and the second ran, sending the first again would put it behind the second. So it gave up on any write with a later one outstanding.

**Fix.** The home can know, as each write that ran has left an outcome. A write that is sent again carries its *successors'* ids. If it has no outcome and one of those has, it does not run, and ends in `UNKNOWN` as before.

**Cost.** A byte in each forwarded call. The ids of a pipeline of n take n²/2 on that one occasion, so only the last 256 of a connection's writes to one partition are sent again.

**Tests.** `TestAPipelineOfOnceWritesIsRepeatedInOrder`, `TestOnceDoesNotRunBehindItsSuccessor` and `field/pipelined_once_is_not_resent.py`. The simulation's pipelines check the order.

**Open.** Another model showed what that leaves: of 500 writes, the first 244 end in `UNKNOWN`. With ids of 250 bytes and a far home the successors fill the lane's window, and most of 250 do. The client's own repeat settles each. Asking the home for all outcomes first would take n ids, but an old copy could still run between that answer and the repeat. `field/long_once_pipeline_is_not_resent.py` is expected to fail.
