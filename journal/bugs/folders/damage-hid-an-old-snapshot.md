# A flipped bit made an old snapshot pass for the latest

Found by a model, testing data folders on real clusters.

**How it showed.** In two regions, a holder of some writes rebooted on an old snapshot with a flipped bit in its log, and the other lacked its folder. Old balances were served. Without the bit, the shard waited.

**Cause.** A damaged log is short, so `judgeDisk` skipped four of its five tests of the folder for one. The replica counted as having forgotten only until it had mended the log, which took it no further than the snapshot's end.

**Fix.** Every folder gets all five, in `mayBeLatest`. A damaged log is judged by how far it once reached. The verdict is saved, and mending does not touch it.

**Cost.** Damage that takes a log's last notes makes the folder count as old until it has caught up.

**Tests.** `TestAMendedLogDoesNotMakeASnapshotTheLatest`, the seeds of `TestAnyOldFoldersReturn`, and `folders/damage_hides_an_old_snapshot.py`.
