# One move and one dark region stopped all users of the new home

**Found by** a model, testing the fix of [another bug](bug-entry-outlives-its-handoff.md), which caused this one. Europe was far behind in us-west's lane. One user moved from us-west to us-east, and us-west was killed. Every write of us-east's own users failed for 41 s.

**Cause.** No cell accepts an entry without its handoff, and only the dead region and the new home had that. So the new home's lane had no partner until Europe had caught up.

**Fix.** The rule stays. A partition is handed off only if two regions besides the new home keep up, or else all that can confirm writes (`Spreads`, in `lane/lag.go`).

**The same mistake elsewhere.** A handoff follows the partition's last one, which may be in a lane that a region is far behind in. So a second move reached a laggard, and its users were refused for half a minute. A region that has long lacked that last handoff now counts as lagging too.

**Cost.** While all third regions are far behind, users stay where they are, new ones too, and `HS.MOVE` is refused.

**What remains.** It takes two round trips and 400 ms to tell that a region lags. A handoff within that time of a burst's start still passes, as does one just before the third regions are cut off. If the old home then goes dark, the new one waits for a partner to get that far.

**Tests.** `sim/laggard_moves_test.go`.
