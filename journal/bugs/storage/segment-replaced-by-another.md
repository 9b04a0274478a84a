# One stall of the bucket made a backup unrestorable

**Found by** a model, testing backups, with `test/faults/restore/stalled_bucket_breaks_the_backup.py` and `two_writers_break_the_backup.py`.

**The problem.** After a ten-second stall of S3, or two overlapping runs of `backup create`, status and `backup list` showed no gap. Every restore failed with `lacks a segment`.

**The cause.** A segment was named by the sums of its cursors' positions, and by a date that stands still while a follower catches up. Two followers that had read the lanes in different shares stored different segments under one name. And nothing but `verify` followed the log: all else believed its last object.

**The fix.** In format 7 a name has each lane's positions, and a hash of the epochs and the entries' order. Until an upgrade is finished, v0.7.0 must still read the names, so the hash takes the last 24 bits of a date that is rounded down.

`coverage.go` now follows the segments from the copy on, by their names. Listing, verifying, pruning, restoring and exporting all use it. So does each follower, before it reports a date and every ten seconds or more after that, and it answers a hole with a new copy. A failing or stalled backup makes status exit with 1.

**Options that were dropped.** Storing each segment under both names during an upgrade would have left v0.7.0's own reader with holes. Guessing from format 6's names which segments might have been replaced misses some, as the names of a broken log form a perfect chain.

**The cost.** A follower lists its log again and again, for at most a fiftieth of its time. `backup list` lists every log, and must read the segments of format 6.

**Tests.** `TestEveryListedMomentIsExactOrTheDamageIsNamed`, `TestASegmentThatAnEarlierReleaseReplacedIsAHole`, `TestABackupWithAHoleTakesANewCopy` and `TestABackupThatFailsOrStallsIsInTheVerdict`. The first caught a first version of the name, which two orders of the same entries shared.

**On v0.7.0,** with three names adapted to its code, that test fails in all 16 seeds: segments are replaced, and listed moments cannot be read. Of 300 fresh seeds on the fixed code, seven failed through a mistake of the test's. It wanted the loss of a list of erasures named, though that list's segment had never been stored. It still checks that every moment is exact without such a list, and all 300 pass.
