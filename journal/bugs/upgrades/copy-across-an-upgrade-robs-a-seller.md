# A copy across an upgrade let a restore undo a credit

**Found by** a model, testing backups, with `test/faults/restore/copy_across_an_upgrade_lets_a_restore_rob_a_seller.py`.

**The problem.** A copy of a shard began while another region still ran v0.7.0, and ended after `finish-upgrade`. A seller there was paid meanwhile. A restore of him to before the payment passed without `--break-sends`, and the money was gone.

**The cause.** v0.7.0 counts no send that a user receives, so [a restore compares all records of sends](../backups/restoring-one-user-undoes-a-debit.md) if its copy began in format 6. It told that by a field that shows the format in which the copy ended.

**The fix.** A copy records the format that the cluster had before its snapshot was opened. To ask just afterwards would leave the same hole, only smaller. A writer that learns of the upgrade late costs a restore one needless comparison.

The old field's other readers are right. They ask whether the copy has a list of erasures, or whether it has receipts, and both are settled as it ends.

**The cost.** One byte in each copy's record, in format 7.

**Test.** `TestACopyAcrossAnUpgradeCountsAsOfTheEarlierFormat`.
