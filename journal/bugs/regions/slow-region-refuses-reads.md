# A slow region refused reads once a leader changed or a user moved

**Found by** two models, testing guards and links. A region that was some 20 s behind had its reads answered by their homes, until the home's leader was restarted or the user moved. They were then refused until it had caught up.

**Cause.** A home ignored a call whose tenure or route was out of date, as the lane would show its sender why. That entry was behind the backlog.

**Fix.** A read that is not logged needs no receipt, so any tenure answers it, a new owner's too. Responses are ordered by their tenure first. If the partition has left, the former home says where to, and the read goes on there.

The cell's own copy still has the partition in a former lane, so it first raises its floors to the handoffs. The session is told of them too. After more than one move the home does not know them all, and names all that it has applied.

**Cost.** Such a read takes a second trip. Writes through a slow region still wait for its copy.

**Test.** `TestARegionThatIsFarBehindReadsWhateverBecomesOfTheHome`. The survivor of two lost regions that refused `SCAN` had [a stale floor](../replication/entry-outlives-its-handoff.md).
