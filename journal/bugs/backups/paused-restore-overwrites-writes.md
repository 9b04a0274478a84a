# A paused restore overwrote later writes

**Found by** a model, reading how a whole restore is resumed.

**How it showed.** A restore's process was paused, as a suspended laptop's would be. The same command was run again, as the manual says, and reported that all was restored. Clients then wrote, and the first process woke. It put the backup's values over 3,000 of 3,000 confirmed writes, and reported success.

**Cause.** A run looked at the restore's note only as it began a shard. Nothing told the second run that the first was still there.

| Option | Against it |
|---|---|
| Never overwrite a key | Keys that clients have deleted come back, and so do a collection's old members. |
| Read the note before each batch | A run can be paused just after that, or halfway through sending. |
| A deadline in each `HS.LOAD`, which the last run waits out | It needs nobody, but changes the command, and each retry would need a new deadline. It [came later](#the-operators-word). |
| **Each run signs in and out in the note** | A run that is killed cannot sign out. |

The restore does not finish while another run is signed in. It names that run's host and process, and the operator says `--others-stopped` once that is true. A run that ends by Ctrl-C or an error signs out if it can reach the cluster.

**Tests.** `operator/paused_restore_overwrites_writes.py`, and the end of `TestScheduledBackupsOutliveARegionAndRestoreIntoAnotherShape`.

## A pause before signing in

A second reading found one more place. A run could find the cluster empty, be paused, and note its plan after another run had finished and deleted the note. It then took its own plan as proof that the keys were a restore's. Now a note proves that only once some run has signed in. Until then the cluster must have no other key. A run that is refused there leaves `homestead:restore` behind, since deleting it would tell a run that is just signing in that all was finished.

## The operator's word

A model that listed the manual's warnings noted that `--others-stopped` was believed. If the other run was only paused, it still overwrote every write.

Each `HS.LOAD` of a whole restore now has a deadline by the cluster's date. A run puts that off by reading the date, and then finding its entry in the note unchanged. `--others-stopped` changes the other entries, and waits until their deadlines have passed. The entries stay until the end, so a run that is killed during that wait leaves it to the next. Retries were the obstacle before: the deadline is now a word that is read each time the command is sent. A late erasure fails once the user has a tombstone, and a late run no longer brings the note back.

A run's own writes can be late too, if it has sent them again after a connection failed. Such a run marks its entry as it ends, so the restore waits for those as well. A fence has a `ONCE` id, since a late repeat would stay for good.

Closing the other run's connections would not do, as a node that is cut off may hold one.

**Cost.** `--others-stopped` takes 23 s more, and so does a restore in which a connection failed amid a request. A write that is 18 s on its way is sent again.

A run of v0.7.0, or one into a cluster whose upgrade is not finished, has no deadline, and [is refused](restore-amid-an-upgrade.md).

**Tests.** `TestARestoreThatWasTakenForStoppedOverwritesNothing`, and the script with `--others-stopped`.

## Homes and pins

`HS.MOVE` had no deadline, so a run that woke put users back where the backup had them, over an operator's later pins. A restore's moves now end in `FENCED`, and their lane refuses those once its fence is down. A deadline was not needed: while the fence is up, the restore is not over, and all its runs give the same homes. The flag adds a byte to a forwarded move in format 7.

**Tests.** `TestARestoresMoveRunsOnlyBehindTheFence`, `TestRestoresFencesUnderFaults` and `restore/paused_restore_moves_homes.py`.
