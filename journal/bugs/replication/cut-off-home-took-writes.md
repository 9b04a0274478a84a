# A cut-off home took writes after a handover

**Found by** a model, testing handovers. v0.6.0 did not have it.

**It showed as** 39 of 40 debits ending in `UNKNOWN`, 10 s into a cut, after a SIGTERM of the leader. All took effect when the cut healed. That breaks the fifth promise.

**Cause.** A leader that took over by a handover [ordered writes before its opening was final](../../decisions/handovers.md#writes-before-the-opening-is-final). That opening is the only sign that another region can hear it.

**Fix.** Early writes are taken out, in the cell and in the router. Passing on the lease would have cured this case, but they had no model, and four of their rules had no test. A home also takes its own region's writes only while it has its lease, and no longer until its next tick finds that gone. The history checker has a new rule: a write that a region took long after it ceased to be heard must never appear.

**Cost.** A write in the first round trip after a handover takes up to two round trips: 133 ms in place of 77, with a partner 60 ms away.

**Tests.** `TestACutOffHomeTakesNoWriteWhoeverLeadsIt`, `TestAHomeWithoutItsLeaseTakesNoWrite` and `handover/cut_off_home_takes_writes_after_a_handover.py`.
