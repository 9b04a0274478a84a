# A damaged leader with two stale members waited for a person

**Found by** the simulation, whose operator had been taught to end the wait, and traced by a model. **Partly open.**

The member with the best log has a flipped bit, and both others are behind that log. It has no copy for them, and cannot commit a load without one of them.

**Fix.** After 6 s it stands aside: it rejoins, but founds nothing, as if it had been stopped. The others recover from the other regions, and it is then rebuilt. Nothing is given up. It stays away while their logs grow. Otherwise it is back after 10 s, and tries again 30 s later. The simulated operator now acts only in the case that is left.

**Test.** `TestDamagedLeaderStandsAsideForItsStaleMembers`. In the model `rejoining` a member may be silent at any time, so this adds no step there.

**Left.** If another region is in doubt too, each recovery needs every member of both cells. Neither region then serves the shard until an operator empties one stale member, as status says. While the leader is away in vain, status names it as one to wait for or to declare lost. `TestDamagedLeaderHoldsUpNoRegionThatRebooted` is expected to fail. The leader could say where its lanes end, and count as present once another region's report covers that. That has not been tried.
