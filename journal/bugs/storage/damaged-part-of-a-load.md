# Followers asked for a damaged part of a load for ever

**Found by** the simulation, as seeds 283413 and 318614, and traced by a model.

Both followers lost their disks during a load, and a bit flipped in what the leader had staged. They copied its data, and then asked for that part, which it could never read. Without one of them it could not commit the record that begins the load again.

**Cause.** Damage to the spare bank was noted, but nothing acted on it.

**Fix.** A leader that is stranded with a damaged part steps down, applies its log, and drops the part. It is then gapped like its members, who can follow it, and the load begins again. No live bank is touched. It applies its log first, as the tail may end the load, and no gapped member may be sent that entry.

**Test.** `TestLeaderDropsADamagedPartOfALoad`. The model `rebuilding` has no damage to a spare bank, and was not changed.
