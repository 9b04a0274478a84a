# A call that a stray had held up was overtaken

**Found by** seed 9300144 of `TestShardsSplitUnderFaults`, long after its split, and before any release had the fault. Two writes of one connection ran in the wrong order.

**The cause.** An earlier write had ended as unknown in a second region's cell, which bars the way to every other. That cell changed its leader, and the route turned to a third region for an instant. The connection's calls were held there, until the stray's time would be up. The route then turned back, where nothing barred them. But they stayed held, and the next call passed them.

A route used to try its held calls again whenever it changed its target. Since it turns without waiting for a former leader, it did so only if that had left any calls.

**The fix.** Every turn tries them again. `TestACallThatAStrayHasHeldUpGoesFirstOnceTheWayLeadsToItsCell` fails without that.
