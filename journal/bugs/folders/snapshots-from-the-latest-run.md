# Any snapshot from a node's latest run passed for its folder

Found by a model, testing data folders on real clusters.

## How it showed

After a power cut, two of a write's four holders started on snapshots from their latest run, and the other two without their folders. Old balances were served. The promises assume only that not all four are on such snapshots.

## Cause

A replica took one shift for each run, which may last months.

## Fix

The machine's roster also has the end of each replica's log. It is saved after each sync of the log, and that sync counts only then. So no snapshot that lacks anything acknowledged can pass. A replica takes a new shift for what its log's end does not show, such as a member's new folder or a shortened log.

| Option | Verdict |
|---|---|
| A new shift every few seconds, saved in the background | Our first fix. Snapshots from the last four seconds before a power cut still passed. |
| Write the roster at each sync, without syncing it | The power cut takes the write. |
| Sync the roster beside the log | It can then say only that a sync has begun. A folder without that sync is either torn, which must need nobody, or a snapshot. |
| The same, with the sync's records in the roster | It would settle that, but writes all data twice, and leaves it where no erasure looks. |
| Ask the peers | In this fault, all who knew of the write are among those that went back. |

A roster that cannot be saved shows nothing of later snapshots. So the node [acknowledges nothing until it can be](read-only-note-needs-an-order.md).

A model that tested this found that a full disk passed the test of the cache, which wrote an empty file. A start now saves the roster itself. It is overwritten in place, so a full disk neither hides a snapshot nor costs an order. The tests are `TestARosterThatTakesNoContentHoldsUpWrites`, `folders/full_cache_lets_snapshots_pass.py` and `folders/read_only_cache_makes_a_power_cut_need_an_order.py`.

## Cost

Every commit waits for a second, small sync, on the disk of the user's cache. If that disk hangs, the node steps aside as it does for its log's. Nine nodes shared one disk and three cores of a crowded host, with no delay on their links. In two runs each, a write's median was:

| Clients | Before, ms | After, ms |
|---|---|---|
| 1 | 4.1 and 9.0 | 5.4 and 5.1 |
| 16 | 7.2 and 12.8 | 18.5 and 11.9 |

So the host's noise hid most of it. Snapshots of running nodes that are put back in two regions now need an order.

## What is left

A snapshot that is put back with the machine's note still passes, and so can hide two missing folders. No fix is possible. Take two runs, in which one node in each of two regions has just synced an entry, and no other node has it. In one, the power fails, and those two disks die. In the other, a second node in each region syncs the entry too, and the write is confirmed. The power then fails, those two machines are put back whole to just before the entry, and the first two lack their folders. Every bit that the nodes can read is the same, even in the first two's notes. The first run has one lost disk in each region, and must need no operator, so nothing can wait in the second.

For the same reason, a note that is ahead of its cell's best log proves nothing. One that also said what was committed would show older snapshots, but only while the missing folders' machines are there, and never the last write.

## Tests

`TestASnapshotFromTheLatestRunDoesNotPassForTheLatest`, `TestASnapshotFromJustBeforeTheLastWriteDoesNotPass`, `TestARosterHasAllThatWasSyncedAndNoMore`, `TestAFolderNeverGetsAheadOfARosterThatVouchesForIt`, and in `folders/`: `two_snapshots_hide_missing_folders.py` and `snapshot_from_the_last_moment_passes.py`. `TestTwoSnapshotsWithTheirNotesHideNoMissingFolders` is expected to fail.
