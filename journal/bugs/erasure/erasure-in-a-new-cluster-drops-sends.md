# An erasure in the new cluster cost a restore its sends

**Found by** a model, testing backups, with `test/faults/restore/erasure_in_the_new_cluster_drops_sends.py`.

**The problem.** A user was erased in the new cluster before a whole restore. The payments that she had on their way never ran, and her `ONCE` ids could run again.

**The cause.** Each of her steps failed with `ERASED`, which the restore passed over.

**The fix.** It then stores what it keeps of any erased user: the records of sends, and the ids without their replies. She counts as left out.

**The cost.** None.

**Test.** `TestAResumedRestoreKeepsHomesAndPinsAndNoErasedUser`.
