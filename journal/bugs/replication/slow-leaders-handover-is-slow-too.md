# A slow leader's handover took two more of its turns

**Found** by seed 444, once other changes had shifted its timing. A node whose turns took up to 350 ms handed its lead over after half a second. Its successor led only 550 ms later, and by then another region was taking the lane over.

**Cause.** A leader proposes what it has gathered as it hands over. Raft asks the successor to campaign only once the leader has seen that entry acknowledged.

**Fix.** A leader whose delay is over a heartbeat also asks at once, and names the end of its log. The successor campaigns as soon as it has that entry. One of v0.8.0 does not wait, which at worst costs an ordinary election.

Quicker handovers then took `TestLeadThatSlowsWhoeverHasItSeldomMoves` over its limit, as one seed in four had been before. A resting member now recalls the worst delay with which it has given up, and not the last. Five seeds of six then had 23 handovers, but one still had 27.

**Test.** `TestASlowLeadersSuccessorWaitsForNoMoreOfItsTurns`.
