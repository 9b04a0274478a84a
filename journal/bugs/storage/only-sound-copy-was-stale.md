# The only sound copy of a shard was never used

**Found by** the simulation (seed 4001097 at 5fdd89ba), and traced by a model.

**How it showed.** Two of three regions were emptied. In the third, two members had damaged stores. The last had every write and no damage, but had been down until the others' logs no longer reached back to it. The shard waited for ever, and lost nothing.

**Cause.** Only leaders gave copies, and a stale member cannot lead. The damaged leader had a follower, and so did not stand aside either.

**Fix.** A damaged cell that no other region can help now loads the data of such a member, as it would another region's. The member must have applied all that the leader has, and the leader's lanes must hold all that the member has applied. So the copy is of the same history, and lacks no write. Like any copy, it is refused if it is from before a dispute's verdict.

**Cost.** No message or format is new. A member that runs v0.7.0 refuses. Such a load begins again if the leader changes.

**What cannot be done.** If the member has missed entries that have left the logs, no sound copy has them. That is [scattered damage](scattered-damage.md), and the shard waits.

**What failed.** The first try asked whether the member had been heard by the time that a leader keeps for its lease, which leaves stale members out.

**Tests.** `TestADamagedCellLoadsTheDataOfItsStaleMember` and `TestALoadFromAStaleMemberOutlastsFaults`.
