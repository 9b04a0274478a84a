# A damaged leader with two stale members waited for a person

**Found by** the simulation, whose operator had been taught to end the wait, and traced by a model. That operator is gone.

The member with the best log has a flipped bit, and both others are behind that log. It has no copy for them, and cannot commit a load without one of them.

**Fix.** After 6 s it stands aside: it rejoins, but founds nothing, as if it had been stopped. The others recover from the other regions, and it is then rebuilt. Nothing is given up. It stays away while their logs grow. Otherwise it is back after 10 s, and tries again 30 s later.

**With another region in doubt,** each recovery needed every member of both cells, so neither region served the shard. The member now tells the others' leader how far its lanes, promises, lineages and renewals go, counting all that it has logged and not applied (`lane/deposition.go`). If both rounds hear of as much, the recovery adopts all that the member could have given, and goes on without it. Its cell still helps no other until it has recovered.

**With two other regions emptied,** as in seed 128 of the simulation, the others' recovery needed those to take `declare-lost` for their folders. But they waited for the member, and asked for no order until it took part. A cell now names the folders once it knows what every member has forgotten (`heardOf`, in `lane/amnesia.go`). No recovery goes on any sooner without the orders.

**Cost.** A field each in `Hello` and `Bootstrap`, in format 5. A member that stands aside reads its unapplied entries once.

**Tests.** `TestDamagedLeaderStandsAsideForItsStaleMembers`, `TestDamagedLeaderHoldsUpNoRegionThatRebooted` and `…ThatWasEmptied`, `TestDamagedLeaderHoldsUpNoOrderAboutLostFolders`, `TestRecoveryWaitsForAMemberThatStandsAsideWithMoreThanTheOthers`, and the rule `Covered` in the model `recovery`. In the model `rejoining` a member may be silent at any time, so this adds no step there.

**Rejected.** Counting the member as forgotten, and no more: old disks that nothing shows to be old would then lose a write that it has. Counting it so as well: beside a stale member on an old disk and an emptied region, the shard waited for folders. Having the stale member with less data take a forfeit: one more lost disk would leave the region none.

## Where standing aside did not help

About one random run in a thousand that changes regions still stalled, such as seed 9100152 at d733b12f. Either the leader had an entry that no region did, while another region was in doubt. Or the better of the two other logs was damaged too, and the third member too far behind to follow it.

**Fix.** A leader that has stood aside in vain, or cannot as a member is silent, is rebuilt from another region's leader, with no commit (`receiver/remote.go`). It then rebuilds its members as any sound leader does. It keeps its promises and its unconfirmed entries, and no member gives anything up until it has a sound copy.

- Its new checkpoint has a point of its own term that is in no log. So it is just as if it had appended a load, presumed that, and trimmed its log, which it could always do. In doubt it stakes a claim, as for any load.
- Cells in doubt take nothing as final, so after a power cut no region may have applied as much in every lane. It then takes an older copy, and applies its own entries to it again.
- It hears no other cell, and so could take a history that was given up. The source therefore sends a copy only while every third region heeds it, and the leader compares their lineages, rollbacks and logs.

**Cost.** No message or format is new, and v0.7.0 simply refuses to be the source. The copy crosses between regions once. A third member that was only silent is rebuilt too.

**Tests.** `TestTwoDamagedMembersHoldUpNoStaleOne`, and those in `sim/remote_rebuild_test.go` and `lane/remote_test.go`. `storage/damaged_leader_strands_its_cell.py` shows it on real processes.

**Rejected.** A copy that is nowhere ahead of the leader's log would need no new point and no check of lineages, but under load no region has one. A stale member that votes on a forfeit, and keeps its old checkpoint, would forget what it had acknowledged at each restart.

**What cannot be done.** If the damaged leader has applied writes that no region has, and that have left its log, no sound copy has them. The shard waits, as the first promise says: `TestRecoveryWaitsForAMemberThatStandsAsideWithMoreThanTheOthers`.
