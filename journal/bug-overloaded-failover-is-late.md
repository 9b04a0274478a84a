# Overloaded followers replace a dead leader a little late

**Open. Found by** the simulation, when its scripts began to run on today's date, which changed what their seeds draw.

**How it shows.** Each turn of a region's nodes takes 40 ms, and a leader dies. Its users should be served again within 1 s. In 7 of 120 seeds that took up to 1.06 s, with either date. Nothing is lost.

**Cause.** An overloaded follower gives a silent leader 150 ms more, as that is most likely only overloaded too. Every step of the election then waits for a turn.

**Why it stays.** Less patience would make [needless elections](bug-flood-moves-leads.md) more common, so it was not tried.

**Test.** `TestOverloadedFollowersReplaceADeadLeaderWithinASecondInEverySeed`, which is expected to fail. `TestOverloadedFollowersStillReplaceADeadLeader` keeps its three seeds and their dates.
