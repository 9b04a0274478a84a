# Bug: a restore from the former cluster refunded a buyer

**Found by** a model, testing [the refusal to restore across a send](bug-restoring-one-user-undoes-a-debit.md).

**How it showed.** Ann paid Bob twice, and the shop was imported into a new cluster. `restore --partition ann --replace --other-cluster`, to between the payments, exited with 0. They then had 130 of 100.

**Cause.** A missing counter of sends was taken for a user who is new to the cluster. An import brings keys without counters.

**Fix.** That holds only without `--replace`, where the keys must be vacant. The cost is that with both flags, a user with earlier sends needs `--break-sends` even if they are new.

**What is left.** By reading, a user whose first send came after the moment has no counter on either side, and passes. An import that carried the counters would cure that.

**Tests.** `TestRestoringOneUserKeepsTheTotalOfTheirSends`, and `restore/other_cluster_restore_refunds_a_buyer.py`.
