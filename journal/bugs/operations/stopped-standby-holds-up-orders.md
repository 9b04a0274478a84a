# A replaced node held up orders for a minute

**Found by** a model, testing changes of regions on real processes.

A node was replaced, and stopped once it was on standby, as the manual says. For the next minute status advised starting it again, and `regions add` and `finish-upgrade` were refused for its sake.

**Cause.** The directory unlisted a node that holds nothing only once it counted as lost. That minute is there to spare an active node a rebuild.

**Fix.** Such a node is unlisted when it has been down for 3 s, at the next review of the plan. It lists itself again if it returns.

**Cost.** Status stops naming a dead standby node after some seconds, where it took a minute.

**Tests.** `TestAStoppedStandbyIsSoonUnlisted` and `regions/stopped_spare_holds_up_orders.py`.
