# A damaged leader with two stale members waited for a person

**Found by** the simulation, whose operator had been taught to end the wait, and traced by a model. That operator is gone.

The member with the best log has a flipped bit, and both others are behind that log. It has no copy for them, and cannot commit a load without one of them.

**Fix.** After 6 s it stands aside: it rejoins, but founds nothing, as if it had been stopped. The others recover from the other regions, and it is then rebuilt. Nothing is given up. It stays away while their logs grow. Otherwise it is back after 10 s, and tries again 30 s later.

**With another region in doubt,** each recovery needed every member of both cells, so neither region served the shard. The member now tells the others' leader how far its lanes, promises, lineages and renewals go, counting all that it has logged and not applied (`lane/deposition.go`). If both rounds hear of as much, the recovery adopts all that the member could have given, and goes on without it. Its cell still helps no other until it has recovered.

**With two other regions emptied,** as in seed 128 of the simulation, the others' recovery needed those to take `declare-lost` for their folders. But they waited for the member, and asked for no order until it took part. A cell now names the folders once it knows what every member has forgotten (`heardOf`, in `lane/amnesia.go`). No recovery goes on any sooner without the orders.

**Cost.** A field each in `Hello` and `Bootstrap`, in format 5. A member that stands aside reads its unapplied entries once.

**Tests.** `TestDamagedLeaderStandsAsideForItsStaleMembers`, `TestDamagedLeaderHoldsUpNoRegionThatRebooted` and `…ThatWasEmptied`, `TestDamagedLeaderHoldsUpNoOrderAboutLostFolders`, `TestRecoveryWaitsForAMemberThatStandsAsideWithMoreThanTheOthers`, and the rule `Covered` in the model `recovery`. In the model `rejoining` a member may be silent at any time, so this adds no step there.

**Rejected.** Counting the member as forgotten, and no more: old disks that nothing shows to be old would then lose a write that it has. Counting it so as well: beside a stale member on an old disk and an emptied region, the shard waited for folders. Having the stale member with less data take a forfeit: one more lost disk would leave the region none.

**Left.** The shard still waits while another region is in doubt, if the member has an entry that no region does, or a load that it has yet to apply, or if two cells are in this state at once. Such an entry may be a confirmed write's last copy. Status then names the member, or says to empty a stale one.

**Also left: a second damaged member.** Two random runs stalled with no other cause. The leader stands aside, but the better of the two other logs is damaged too, and the third member is too far behind to follow it. So the pair is in the state that the leader was, and one member cannot form a cell. A fix would have the third give way to a copy from another region, without a quorum to commit that. Status says to empty a stale member. `TestTwoDamagedMembersHoldUpNoStaleOne` is expected to fail. A third run was the case above: a leader with more than any region, while others were in doubt.
