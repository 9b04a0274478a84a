# Clients that came before a whole restore had ended

**Found by** a model, listing the manual's warnings.

**The problem.** A key that was yet to be restored read as absent. The restore then put the backup's value over a client's confirmed write, and reported success.

**The cause.** A restore checked only at its start that the cluster was empty.

**The fix.** The cluster has a fence, which a restore raises before it counts the keys, and lifts when every shard is done. Meanwhile a home refuses all but the restore's steps, erasures and moves, and other regions leave reads to the home. `SCAN` is refused, restored sends wait, and status says why and exits with 1.

The fence is a field of the feeds' catalog. Each lane has its own copy of that, so no shard depends on another. Added lanes and repairs already copy it, and a late order cannot replace a later one. A replica serves no local read until it has read its catalogs, and withdraws its view as a fence goes up.

A run may be paused anywhere, and must not fence a cluster that another has finished. So `HS.FENCE` names the version that the run read before it looked at the note, and every order makes a new version. A run that refuses the backup or the cluster lifts the fence, unless some run has begun to write. At first any failure did, so Ctrl-C let a waiting client in (`interrupted_check_lets_clients_in.py`). If an operator lifts it, the restore refuses to go on. At first only a run's start looked, so one that was running overwrote clients' writes. A model found that with `fence_off_leaves_the_restore_writing.py`. Now a home runs a whole restore's steps only while its lane is fenced. Nor does a run that was verifying raise it again (`fence_off_ends_no_verifying_run.py`).

**What did not work.** The first fix had each step fail on a key that a client had written. That could not see a deletion, or tell a large user's keys from an earlier run's, and did nothing for reads. Having every process read the restore's note would have made all shards depend on one.

**The cost.** A restore takes three orders to every lane, of about half a second each. One that is given up leaves the cluster refusing clients until `HS.FENCE OFF`. That deletes the note too, which at first made every later export fail (`given_up_restore_fails_every_export.py`). There is no fence before `finish-upgrade`, or with v0.7.0's `restore`. `DBSIZE` counts the keys so far. An import has no such fence, as it is meant for a cluster that is in use: a key that it has yet to copy has never been the cluster's.

**Tests.** `TestAWholeRestoreKeepsClientsAway`, `TestAWholeRestoreWritesOnlyBehindTheClustersFence`, `TestARunRaisesNoFenceAgainThatWasLifted`, and `TestRestoresFencesUnderFaults` in the simulation.
