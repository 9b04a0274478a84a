# A member erased its shard for a copy with no data

**Found by** a model, testing copies on real processes. A stale member and its leader each had one flipped bit. The member took the leader's *forfeit*, and its folder went from 40 MB to 2. The simulation had a related stall: a member that had lost its store asked for a forfeit and refused it, for ever.

**Cause.** A forfeit could replace any member that was "unsound". That is true of one damaged value. It was also true of a lost store only between rebuilds, and so the answer changed between the request and the copy.

**Fix.** A forfeit replaces only a member with no entries, or one that has just a forfeit. Both models have that rule.

**Cost.** A damaged leader can no longer get a vote from a member that is stale and damaged. That is now the same wait as for one that is stale and sound.

**Tests.** `TestDamagedMemberTakesNoForfeit`, `TestBereftMemberAsksForNoForfeitThatItWouldRefuse`.

**Rejected.** Keeping the old bytes under the forfeit. Nothing could read them again, so the data would be as lost as before.
