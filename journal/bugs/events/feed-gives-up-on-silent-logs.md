# A feed gave up changes that silent replicas still had

A model found it, testing feeds on real processes. Two regions lost their disks in turn while a feed had a backlog, and the other two then lost power for 40 s. Readers got `GAP`, though six logs had every change.

**Cause.** A replica said only that it could read on, so 30 s of silence counted as proof that it could not.

**Fix.** It now says if it cannot. A gap needs that word from every replica within the last 10 s, and status names one that is awaited.

**Cost.** A feed that has really lost changes stands still until a dead replica returns or is replaced, or its region is removed. It waits likewise for nodes that run v0.7.0.

**A gap also skips later changes** that the logs still have, as it goes on from the present. That is meant. Each lane's log begins somewhere else, so going on from there could give a moved user's old value without the newer one, or a value after its erasure. The gap is appended after all that it skips, so no reader misses a change without being told.

**Test.** `TestAFeedWaitsForSilentReplicasThatMayHaveItsChanges`. It takes the same steps as the first script, which is gone: on a quick host the feed caught up before the power cut, so the trial was void.
