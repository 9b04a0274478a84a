# A restore that was given up erased new writes, or left its note

**Found by** a model, testing backups.

**The problem.** For up to 2 s after `HS.FENCE OFF`, a run went on repeating the backup's erasures, and so deleted confirmed writes to those tags. One that was verifying went on to store its note, which failed every later export.

**The cause.** Those writes had no deadline, so their homes did not test the fence.

**The fix.** Both have one.

**Tests.** `TestARunThatIsGivenUpErasesNobodyAndLeavesNoNote`, `restore/given_up_restore_erases_new_writes.py` and `restore/restore_given_up_while_verifying_fails_every_export.py`.
