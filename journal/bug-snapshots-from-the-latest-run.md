# Any snapshot from a node's latest run passed for its folder

Found by a model, testing data folders on real clusters.

## How it showed

After a power cut, two of a write's four holders started on snapshots from their latest run, and the other two without their folders. Old balances were served. The promises assume only that not all four are on such snapshots.

## Cause

A replica took one shift for each run, which may last months.

## Fix

It takes one every second while its log grows, and every four seconds otherwise. Without the second rule, a snapshot of any age would pass if the power failed just after an idle shard's first write. A node that is stopping takes one with every append, so no snapshot passes after a clean stop.

A roster that cannot be saved shows nothing of later snapshots. So after a reboot, a folder does not count if its roster is still unwritable. A roster also begins to save as soon as it can, and status warns until then.

A model that tested this found that a full disk passed the test of the cache, which wrote an empty file. A start now saves the roster itself. Without room it is overwritten in place, so a full disk neither hides a snapshot nor costs an order. The tests are `TestARosterThatTakesNoContentVouchesForNothing`, `folders/full_cache_lets_snapshots_pass.py` and `folders/read_only_cache_makes_a_power_cut_need_an_order.py`.

## Cost

A small file is synced about once a second, in the background. An idle node logs about 2 kB a second. Snapshots of running nodes that are put back in two regions now need an order.

## What is left

Two kinds of snapshot still pass, and so can hide two missing folders.

**One that is put back with the machine's note.** Take two runs. In one, the power fails at the moment of the snapshots, and one disk in each of two regions dies. In the other, the four go on to confirm writes, and then two machines are put back whole, and two lack their folders. Every bit that the nodes can read is the same. The first run must need no operator, so nothing can wait in the second.

**One from the last seconds before a power cut.** The same argument holds, unless each acknowledgement first waits for a sync of the note. That sync has to follow the log's, or a crash between them would blame a sound folder. It would double every commit's wait, and make each write depend on the disk of the user's cache. We did not build it, as the first kind would remain.

## Tests

`TestASnapshotFromTheLatestRunDoesNotPassForTheLatest`, `TestNoSnapshotPassesAfterACleanStop`, `TestAFolderThatServedUnnotedIsAheadOfTheRoster` and `folders/two_snapshots_hide_missing_folders.py`. `TestTwoSnapshotsWithTheirNotesHideNoMissingFolders` is expected to fail.
