# A recovery could pass over a disk with an early entry

**Found by** a model, reading the promises. [Early shipping](../../decisions/early-shipping.md) had added a clause to the first: if a partner's cell formed again between its commit and the home's, the disks left behind did not count as holding the write.

**Cause.** The home reported only what it had committed. So the partner could recover without an entry that its absent member had, outrank that member, and only then see the write confirmed elsewhere.

**Fix.** An owner answers a recovery only once it has committed all that it has sent there early, or has been fenced. Meanwhile it sends nothing more early. The recovery then adopts the entry, just as when entries were shipped after the commit. The clause is gone, and so are the allowances that the simulation and the model made for it.

**Cost.** A recovery may wait for one more commit in each region. Writes keep their speed.

**Tests.** `TestARecoveryWaitsForWhatWasSentEarly`, and the rule `CommitFirst` in the model `recovery`. Looking there for a lost write, with three cells in doubt, did not end in minutes: the model forgets a member's disk once it is outranked. A claim about that very step fails in five.
