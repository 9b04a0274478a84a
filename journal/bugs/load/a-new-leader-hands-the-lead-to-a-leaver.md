# A new leader handed the lead back to a member that was leaving

**Found by** the simulation, when another change shifted the timing of `TestTheLeadDoesNotReturnToAMemberThatIsLeaving`.

**It showed as** 135 handovers in 30 s, and a drain that never ended, in a cell whose staying members all had slow disks.

**Cause.** A slow leader spares a member that is about to be removed, but knew of the removal only once it had found that due. One that had just been elected had not, and handed over first.

**Fix.** A leader that is too new to remove a member takes the removal to be due.

**Cost.** A sick new leader keeps the lead for a moment longer, if only the leaving member is better.

**Tests.** That test.
