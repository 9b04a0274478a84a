# A hot user has writes refused

**Found by** a model, [measuring overload](../../decisions/admission-by-cost.md#overload-by-live-traffic). One user who sent 20,000 writes a second had half of them refused after a stall, in one run.

**Likely cause.** A partition that floods its window may queue for only 40 ms, and the window takes all that exceeds the round trip for a queue. If disks or processors add more than that to every answer, the user earns fewer seats than it needs, however much capacity there is. With a modelled shard and a round trip of 60 ms, it has nothing refused at 30 ms more, a third at 50, and half at 110, or two thirds beside other users. The same rate from many users passes whole.

**Rejected.** Lifting the limit while no other user is there would mend only a benchmark. Allowing for the quickest recent answer would let a real queue raise its own limit.

**Fix.** When such a partition first finds no room, and every 10 s while that lasts, it is held back until its calls have drained. Its next call is timed. What that takes beyond its round trip is not its own queue, and is allowed on top of the 40 ms, up to 150. Quicker answers lower the allowance at once.

In the model with 110 ms, 91% of the first five seconds' calls now find room, where 32% did. The model's callers do not wait for a seat, as a connection's do. A user who really sends twice the capacity loses 0.1 to 0.7% of its throughput to the probes.

A first version let the partition take the window's unearned seats again after each probe. That raised other users' p99 from 113 to 151 ms. Without those seats it is 113 again.

**Test.** `TestAHotUserIsNotRefusedWhileThereIsCapacity`, in `admission`.
