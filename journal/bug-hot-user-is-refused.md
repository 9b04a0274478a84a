# A hot user has writes refused

**Open. Found by** a model, [measuring overload](admission-by-cost.md#overload-by-live-traffic). One user who sent 20,000 writes a second had half of them refused after a stall, in one run.

**Likely cause.** A partition that floods its window may queue for only 40 ms, and the window takes all that exceeds the round trip for a queue. If disks or processors add more than that to every answer, the user earns fewer seats than it needs, however much capacity there is. With a modelled shard and a round trip of 60 ms, it has nothing refused at 30 ms more, a third at 50, and half at 110, or two thirds beside other users. The same rate from many users passes whole.

**Why it stays.** Lifting the limit while no other user is there would mend only a benchmark. Allowing for the quickest recent answer would let a real queue raise its own limit, and the [promise to other users](../docs/limits.md#overload) rests on that limit. Neither was built.

**Test.** `TestAHotUserIsNotRefusedWhileThereIsCapacity`, in `admission`, which is expected to fail.
