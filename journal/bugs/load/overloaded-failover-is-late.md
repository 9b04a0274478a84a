# Overloaded followers replace a dead leader a little late

**Open. Found by** the simulation, when its scripts began to run on today's date, which changed what their seeds draw.

**How it shows.** Each turn of a region's nodes takes 40 ms, and a leader dies. Its users should be served again within 1 s. In 10 of 120 seeds that took up to 1.1 s, and it happens with either date. Nothing is lost.

**Cause.** Every step waits for a turn: the pre-vote, the vote, the new leader's first commit, its announcement and the write. In the slow seeds, 400 ms pass between the announcement and the first confirmed write.

**What failed.** We first blamed the 150 ms more that a strained follower gives a silent leader.

| That patience | Seeds over 1 s | Slowest, s |
|---|---|---|
| As it is | 10 | 1.10 |
| Less twice the follower's own delay | 7 | 1.10 |
| Without the followers' stagger | 7 | 1.10 |
| 50 ms | 6 | 1.06 |
| None | 5 | 1.06 |

None ends it, and each would make [needless elections](flood-moves-leads.md) more common. It takes fewer steps, or shorter turns.

**Test.** `TestOverloadedFollowersReplaceADeadLeaderWithinASecondInEverySeed`, which is expected to fail. `TestOverloadedFollowersStillReplaceADeadLeader` keeps its three seeds and their dates.
