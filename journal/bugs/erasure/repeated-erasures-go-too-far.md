# A restore's repeated erasures went too far

**Found by** a model, reading the code of restores.

**The problem.** A whole restore ends by repeating the erasures that the backup has learned of. Each got the present date, so a user who had come back could not be restored from a later moment. And if `homestead:restore` had been erased in the old cluster, the restore erased its own note, and left its fence up.

**The fix.** The same write gives the tombstone the backup's date. The note's partition is passed over.

**Test.** `TestAResumedRestoreKeepsHomesAndPinsAndNoErasedUser`.
