# Another cluster's backup only adds users

**The problem.** `restore --other-cluster` tried to tell which of two clusters' erasures came first, and whether a user had had other sends. Each fix added a guess, and bred the next bug: [a hidden user](../bugs/backups/another-clusters-erasure-hides-a-user.md), [a user left out of a catch-up](../bugs/backups/second-erasure-keeps-a-user-from-a-catch-up.md), and [a refunded buyer](../bugs/transfer/restore-after-an-import-refunds-a-buyer.md). Three tests still failed, and three more faults had been found by reading:

| Fault | Ended by |
|---|---|
| A buyer who had sent their last key before an export passed for new, and got it back. | `--break-sends` is always needed. |
| A send that the target had received under v0.7.0 could be missed. | The same |
| `--replace` kept the keys of users who were erased in the other cluster. | `--replace` is refused. |
| A catch-up voided live `ONCE` replies. | A user with any tombstone here is left alone, and the command fails. |
| Two erasures with the same date brought a user back. | The same |
| A user was reported as erased since the moment, with exit 0, though that came before it. | The same |

**The rule** compares nothing. A user's steps say that the backup knows of no erasure, so the home refuses them if it has any tombstone, in the very write that would add them.

That deleted the search for the tombstone's date, the second reading of the lists of erasures, the step `counter-if-any`, and the counter that a fence advanced.

**What the rule first broke.** A large user whose restore was killed could be finished only with `--replace`, and so would have refused clients for good. Taking over any fence would have been a replacement by another name. So such a fence now has a label which says that no client wrote the keys behind it, as that of a whole restore does, and the same command inherits it. A user whom a given-up whole restore has left half written may have the backup's tombstone already. They are finished too, since an erasure here would have lifted their fence.

**Found on the way, by reading.** A restore from the cluster's own backup also wrote the user's tombstone. If an order had given that erasure up, it would [hide the user](../bugs/backups/given-up-erasure-hides-a-user.md) in the moments since the order. No restore of chosen users writes one now.

| Considered | Why not |
|---|---|
| Raise a moved id's deadline, and give erasures a random step | It mends two of the six, and one only by chance. |
| Stop an import from advancing counters of sends | They also keep the cluster's own backup from taking one user back to before the import. |

**The cost.** A restored copy can no longer be caught up from the original, which the manual never offered. To replace a user, the operator deletes their keys first, and clients see that. One who was ever erased here comes back only through an export.

**Tests.** `TestAnotherClustersBackupOnlyAddsUsers`, `TestTheSameCommandFinishesAnotherClustersUser`, `TestOnlyAFenceWithTheSameLabelIsInherited` and `TestAChosenUserBringsNoTombstone`. The scripts are those in `test/faults/restore/` that have `--other-cluster`.
