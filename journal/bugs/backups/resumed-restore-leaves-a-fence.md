# A resumed whole restore left a user fenced

**Found by** a model, testing restores. One was interrupted amid a large user, whose keys then expired. The next run reported success, and that user was refused for good.

**Cause.** A run lifted a fence only where it needed one itself, and the user now fitted in one write.

**Fix.** A run that resumes a shard lifts the fence of every user that it writes. Counting the expired keys too would cost less, but would hold only while expiry is the one thing that can shrink a user.

**Cost.** One more small write for each remaining user of a shard that was interrupted.

**Tests.** The end of `TestAWholeRestoreOverwritesNoEarlyClientsWrite`, and `restore/resumed_whole_restore_leaves_a_fence.py`.
