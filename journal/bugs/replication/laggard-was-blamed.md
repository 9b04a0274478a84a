# A member that had only missed a recovery counted as having forgotten

**Found by** the simulation, as a stall of seed 6000027 at 8dccda2.

**How it showed.** Every node rebooted. One member in each region had a full disk, and missed the end of its cell's recovery. Before it had caught up, another disk in each region was lost. That should need nobody, but the shard waited for the laggards' folders, on which they were running.

**Cause.** A folder that has missed a recovery may have been replaced in it, so it takes a new stint before it joins (`takeStint`, in `group/memory.go`). That stint would hide a renewal from that recovery, so the folder also marked itself as having forgotten, until it had caught up. That can take as long as a copy of the shard.

**Fix.** It notes the last recovery that it did catch up with, and renewals are held against that. It is *excused* from having forgotten once both other members have recorded its stint, if it has not stopped since it took that, and none of them knew of a later folder.

**Cost.** Two fields in a folder's memory, in format 5.

**Left.** A node that stops between the two notes, which are a sync and a round trip in its region apart, still counts as having forgotten until it has caught up. It cannot know that no other folder has served meanwhile. So does one that was named for another reason.

**What failed.** Excusing it as it takes the stint. That cured the seed and the test, and passed the model `forgetting` at its small budgets. With `-large` the model loses a write in 18 steps: a folder takes a stint and stops before anyone has recorded it, the member's other folder takes a lower one and serves, and the first then passes for the last.

**A wrong guess.** The present rule seemed at first to blame a sound member after two recoveries. But the model's claim has always left out a folder that missed a recovery, and knew it by its having forgotten. It now knows it by its own note too.

**Tests.** `TestAMemberThatMissedARecoveryHasNotForgotten`, `TestAFolderIsExcusedOnlyIfItHasJustMissedARecovery`, and the model's rules `Former` and `Promptly`. All its large budgets hold.
