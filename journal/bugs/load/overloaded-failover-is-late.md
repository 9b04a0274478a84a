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

Traced again later, with 12 of 100 seeds over 1 s. The wait is a sum of about eighteen turns, and only one step was needless: a follower with the shorter log was refused its pre-vote, and the other then sat out its own patience, 125 ms more. That one now campaigns at once, which cures such seeds and leaves the count at 12. Counting the patience from the leader's last heartbeat left 9, and no patience 4. What would end it is a member's ticket in its vote, and the tenure's opening in the leader's first entry: two commits less. Neither was tried.

**Test.** `TestOverloadedFollowersReplaceADeadLeaderWithinASecondInEverySeed`, which is expected to fail. `TestOverloadedFollowersStillReplaceADeadLeader` keeps its three seeds and their dates.
