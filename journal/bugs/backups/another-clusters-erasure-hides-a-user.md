# Another cluster's erasure hid a user from this one's backups

**Found by** a model, testing backups, with `test/faults/restore/other_clusters_tombstone_hides_a_user.py`.

**The problem.** A user was erased in one cluster, and came back. After `restore --other-cluster` of one of her keys, the second cluster's own backups lacked her at every earlier moment, as "erased since". Her `ONCE` ids there could lose their replies too.

**The cause.** The restore brought the erasure's tombstone and marker along, although it erased nothing.

**The fix.** A restore of chosen users leaves another cluster's tombstone and marker behind, as an import does.

That alone would have let an erased user come back. The copied tombstone had made every later erasure here get a later date. Without it, one from a fast clock would pass for the later of the two. So the two dates are no longer compared: a user who has been erased here is left out, unless the backup [lists that very erasure](second-erasure-keeps-a-user-from-a-catch-up.md), as after a whole restore.

| Considered | Why not |
|---|---|
| Let a tombstone hide only the moments before its date | A slow clock would bring an erased user back. |
| Mark the tombstone as another cluster's | Feeds, sends, copies that were set aside and backups all read it, and a third cluster would need to know whose it is. |

**The cost.** One more call for each such user. One who was erased in each cluster separately cannot be restored from the other's backup, whichever came first. And the cluster no longer learns of the erasure by chance, so [a backup that ended before it](old-backup-revives-an-erased-user.md) can still be restored there, unless the erasure is repeated.

**Test.** `TestAnotherClustersErasureNeitherCountsHereNorOutdatesOurs`.

**Since then,** [another cluster's backup only adds users](../../decisions/another-clusters-backup-only-adds.md). That has replaced the exception for an erasure that the backup lists.
