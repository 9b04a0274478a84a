# With full disks, a backup stopped adding changes

**Found by** a model, testing the operator's tools, with `test/faults/restore/full_disks_stop_the_backup.py`.

**The problem.** Once a copy fell due, deletes and erasures no longer reached the backup. Nothing could be exported either.

**The cause.** A full disk refused snapshots. Any failure of a copy ended the follower, before it had stored its first segment.

**The fix.** A follower whose copy fails says so, and goes on with the log for 15 seconds before another tries. Snapshots are refused only once the reserve is overdrawn too.

**The cost.** On a full disk, deleted data stays for as long as a copy is reading it.

**Test.** `TestChangesAreStoredWhileNoCopyCanBeMade`. Only the script shows the export.
