# Bug: a restore from the former cluster refunded a buyer

**Found by** a model, testing [the refusal to restore across a send](bug-restoring-one-user-undoes-a-debit.md).

**How it showed.** Ann paid Bob twice, and the shop was imported into a new cluster. `restore --partition ann --replace --other-cluster`, to between the payments, exited with 0. They then had 130 of 100.

**Cause.** A missing counter of sends was taken for a user who is new to the cluster. An import brings keys without counters.

**A fix that fell short.** It believed that only without `--replace`. A user whose first send came after the moment still passed, with no counter on either side. So did one who had paid by deleting the key that `--match` chose.

**Fix.** A user from another cluster's backup passes if the counter here equals the backup's, which is a date and so no coincidence. Without a counter here they pass only if they have no key at all. Their home tests that in the write that restores them.

An import could carry the counters instead. But that needs the `admin` right, and does nothing for keys that came by an export, or by v0.7.0's import.

**Cost.** To replace another cluster's user who has never had a send takes `--break-sends`, even if they came by a whole restore. A user who is new needs no flag, with or without `--replace`.

**Tests.** `TestRestoringOneUserKeepsTheTotalOfTheirSends`, `TestAUserWhoseSendsHaveArrivedMayBeNewToACluster`, and `restore/other_cluster_restore_refunds_a_buyer.py`, also with `--first`.
