# A node without its share took the backup onto its own disk

**Found by** a model, testing the operator's tools, with `test/faults/restore/unmounted_share_takes_the_backup.py`.

**The problem.** A host came up with an empty mount point. When its turn came it began a new backup there, and status said that all was backed up.

**The cause.** A replica that found no backup began one. The others checked only hourly, and only that some generation existed.

**The fix.** A replica that does not find the date that was last reported leaves the others a turn, and begins anew only if none of them goes on. It cannot refuse for good, as a bucket may have been emptied. The others look for that date whenever the follower changes, and every ten minutes, so status fails if it does take over.

**Test.** `TestANodeWithoutTheSharedFolderLeavesTheWorkToOthers`.
