# Elections kept a region aside that had room again

**Found by** `TestALogThatNobodyNeedsKeepsNoRegionAside`, while a model stopped its processes for 2 s every few seconds.

A region had stepped aside for lack of room. Its log then shrank, but it went on waiting for `room on the region's disks` for two minutes.

**Cause.** A region that is still within its reserve returns by a copy, which it first tries after 10 s. Each new leader began those 10 s again. The run had an election every 9 s on average, and the simulation shows the same wait with such elections.

**Fix.** Every replica counts from when its cell froze. It costs nothing.

**Test.** `TestARegionThatSteppedAsideReturnsThoughItsLeadersKeepChanging`.
