# A second erasure kept a user from a catch-up

**Found by** a model, testing backups, with `test/faults/restore/second_erasure_keeps_a_user_from_a_catch_up.py`.

**The problem.** A user was erased, and came back. A whole restore copied the cluster. In the original she was erased again, and came back again. `restore --other-cluster` from the newer backup then left her out as "erased since", which was false, and exited with 0.

**The cause.** [An earlier fix](another-clusters-erasure-hides-a-user.md) took a tombstone for the backup's own only if it had the date of the backup's last erasure.

**The fix.** It may have the date of any that the backup lists. The user's steps then carry that date, so an erasure during the restore still stops them. A tombstone that is dated before the backup's last, and that no list has, may be an earlier one of the original's, or this cluster's own by a slower clock. The restore leaves that user alone, says so, and fails.

| Considered | Why not |
|---|---|
| Compare the two dates | A slow clock would bring an erased user back. |
| Trust a tombstone from before the cluster's founding | It takes clocks too, and the tombstone may be a third cluster's. |
| Keep every earlier date in the tombstone | It would grow for good, and those of format 6 have none. |

**The cost.** A restore from another cluster reads each shard's lists of erasures twice, and makes a few more calls for a user who has a tombstone in both clusters. If the backup began after the second erasure, or has pruned the first, only an export has the user's keys. The script's `--folders` shows that. A tombstone with a later date than the backup's last still counts as "erased since", even if it came before the moment.

**Test.** `TestACatchUpRestoresAUserWhoWasErasedAgainInTheOtherCluster`.

## Two open bugs

Another model found both, too late for a safe fix.

- **A catch-up voids a user's `ONCE` replies.** This fix caused that. Where the target already has one of the user's erasures, it has its marker too, and moving the ids pulls their deadlines back under it. A repeat then gets `ERASED` in place of its reply, and does not run again. By reading, the catch-up must come within about an hour of that erasure. Raising a moved id's deadline as it is loaded should cure it, but that code serves every restore and import. We kept the fix, as without it the user was silently left out. `restore/catch_up_voids_a_live_once_reply.py` is expected to fail.
- **Two clusters can give their own erasures the same date.** After an erasure on clocks that were all fast, each dates its next one a millisecond later. A catch-up takes the two for one, and brings the user back. A random step would make that unlikely. `restore/equal_erasure_dates_revive_a_user.py` is expected to fail.

**Since then,** [another cluster's backup only adds users](../../decisions/another-clusters-backup-only-adds.md). That has replaced this fix, and has ended both bugs.
