# A member that has only missed a recovery counts as having forgotten

Open. Found by the simulation, as a stall of seed 6000027 at 8dccda2. That seed passes at later commits, but the fault is still there.

## How it shows

Every node rebooted. One member in each region had a full disk, and missed the end of its cell's recovery. Before it had caught up, another disk in each region was lost. That should need nobody, but the shard waits for the laggards' folders, on which they are running. `declare-lost` for the nodes that status names is the way on.

## Cause

A folder that has missed a recovery may have been replaced in it, so it takes a new stint before it joins (`takeStint`, in `group/memory.go`). That stint would hide a renewal from that recovery, so the folder also marks itself as having forgotten, until it has caught up. That can take as long as a copy of the shard.

## Test

`TestAMemberThatMissedARecoveryHasNotForgotten`, which is expected to fail.

## What failed

**Judging the folder by its former stint's generation**, if all the voters have answered and none knows of a later folder. That cured the seed and the test, and passed the model `forgetting` at its small budgets. With `-large` the model loses a write in 18 steps: a folder takes a stint and stops before anyone has recorded it, the member's other folder takes a lower one and serves, and the first then passes for the last. Its having forgotten is all that shows that today.

**The same, but only once both other members have recorded the stint**, within the life that took it. This was tried in the model alone. It holds at the budget that refuted the first. With two recoveries it still blames a sound member, which ended that check before it had shown the rule to be safe. It is the one to go on from.
