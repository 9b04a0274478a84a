# One move and one dark region stopped all users of the new home

**Found by** a model, testing the fix of [another bug](entry-outlives-its-handoff.md), which caused this one. Europe was far behind in us-west's lane. One user moved from us-west to us-east, and us-west was killed. Every write of us-east's own users failed for 41 s.

**Cause.** No cell accepts an entry without its handoff, and only the dead region and the new home had that. So the new home's lane had no partner until Europe had caught up.

**Fix.** The rule stays. A partition moves unasked only if two regions besides the new home keep up, or else all that can confirm writes (`Reach`, in `lane/lag.go`).

**The same mistake elsewhere.** A handoff follows the partition's last one, which may be in a lane that a region is far behind in. So a second move reached a laggard, and its users were refused for half a minute. A region that has long lacked that last handoff now counts as lagging too.

Another model found two gaps just after a change of leader. Large entries excuse a region for longer, and the new tenure took it to be proven before that. And a region that the leader had yet to hear counted as down. It now counts as lagging, for as long as its beacon may take (`lane/lag_test.go`).

**Cost.** While all third regions are far behind, users stay where they are, new ones too, unless `HS.MOVE` moves them.

**A wrong first fix** refused `HS.MOVE` as well, although v0.5.0 carried it out and the manual refuses it only if its region cannot take the partition. `entry_outlives_its_handoff.py` showed that. An order now needs only its two regions.

**What remains.** It takes two round trips and 400 ms to tell that a region lags. A handoff within that time of a burst's start still passes, as does one just before the third regions are cut off, and any `HS.MOVE`. If the old home then goes dark, the new one waits for a partner to get that far.

**Weighed, and not built,** to end that wait:

| Option | Verdict |
|---|---|
| The new home writes for the partition only once a third region has the handoff | The mover's own writes fail for the whole backlog, with no region dark. |
| A partner accepts entries without their handoffs, and a recovery cuts the lane before an orphan | It loses other users' confirmed writes, which a sound disk holds. |
| The same, but replicas leave out only the orphan's writes | It can work. But a disk could then hold a confirmed write that is lost, which the first promise rules out, and a new leader would again wait for handoffs that its predecessor knew to be final. |

**Tests.** `sim/laggard_moves_test.go`. `TestAnOrderedMoveLeavesALaneWithAPartner` shows what remains, and is expected to fail.
