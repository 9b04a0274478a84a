# A move waited for ever for a member that had failed

**Found by** the model that made [moves wait for witnesses](../folders/readmitted-nodes-old-folder.md), as a suspicion. Another showed it in the simulation. No release had it.

**How it showed.** One member of a cell was being drained, and another died, or its disk hung. The move never ended. Draining the second member did nothing, and nor did its counting as lost, so the cell stayed one fault away from losing its quorum.

**Cause.** A move ends only once all who stay have recorded the newcomer's folder. And the planner begins no second move in a cell until the first has ended.

**Fix.** The move changes its victim: the newcomer replaces the failed member, and the drained one goes next. The planner does that for a member that is down and has to leave. Only the cell's leader can tell that a disk hangs, so it does the same for a drained member that has been silent for 10 s. A move that waits like this no longer holds up other cells' moves.

**Rejected.** Going on without the witness after a while. It could return with an old log, and vouch for the newcomer's old folder.

**Cost.** None. A move still waits for a failed member that is neither drained nor lost.

**Test.** `TestAMemberThatFailsAmidAnothersMoveIsReplacedToo`.
