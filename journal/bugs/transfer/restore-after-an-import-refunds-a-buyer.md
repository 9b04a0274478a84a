# Bug: a restore from the former cluster refunded a buyer

**Found by** a model, testing [the refusal to restore across a send](../backups/restoring-one-user-undoes-a-debit.md).

**How it showed.** Ann paid Bob twice, and the shop was imported into a new cluster. `restore --partition ann --replace --other-cluster`, to between the payments, exited with 0. They then had 130 of 100.

**Cause.** A missing counter of sends was taken for a user who is new to the cluster. An import brings keys without counters.

**A fix that fell short.** It believed that only without `--replace`. A user whose first send came after the moment still passed, with no counter on either side. So did one who had paid by deleting the key that `--match` chose.

**Fix.** A user from another cluster's backup passes if the counter here equals the backup's, which is a date and so no coincidence. Without a counter here they pass only if they have no key at all. Their home tests that in the write that restores them.

A model that tested this found two faults. A buyer who had sent their last key passed for new, so an import from a running Homestead now carries the counters too. And a killed restore's own keys were taken for imported ones, so that the same command could not finish the user. A user who is fenced now passes.

A third model found that a carried counter can be stale. Format 6 does not count the sends that a user receives, and a second import left the first one's counter alone. Both let a restore pass that had been refused before. An import now advances the counter, as a send would, so that it equals no backup's. It also found that the fence of a killed `--break-sends` restore let a later restore pass without that flag. Such a fence now advances the counter too. By reading, that of a killed restore from the cluster's own backup still lets one pass.

**What is left.** An export, `--keys-only` and v0.7.0's import carry no counters. A user who had no key left then has no trace in the cluster, just like one who is new. Only refusing every new user would stop them. Those three also leave alone a counter that a whole restore has brought. `TestAUserWhoHasSentTheirLastKeyIsKnownAfterAnExport` is expected to fail.

**Cost.** To replace another cluster's user takes `--break-sends` if they were imported, or have never had a send. An import from a source that has had a send needs the `admin` right in the cluster. A user who is new needs no flag, with or without `--replace`.

**Tests.** `TestRestoringOneUserKeepsTheTotalOfTheirSends`, `TestAUserWhoseSendsHaveArrivedMayBeNewToACluster`, and `restore/other_cluster_restore_refunds_a_buyer.py`, also with `--first`. The later two have `TestAnImportFromHomesteadTakesWaitingSendsAndOnceIDs`, `restore/restore_refunds_a_buyer_without_keys.py` and `restore/killed_restore_of_a_new_user_cannot_be_finished.py`. The last three have `TestAnImportCountsAsASend`, the first of those tests, `restore/killed_restore_waives_the_test_of_sends.py` and `restore/second_import_keeps_an_old_counter.py`. A script that imported from v0.7.0 went when imports began to need format 7.

**Since then,** [another cluster's backup only adds users](../../decisions/another-clusters-backup-only-adds.md). That has replaced the test for a new user, and has ended what was left.
