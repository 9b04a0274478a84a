# A restore's abandoned write undid later ones

**Found by** a model, testing the fix for [slow links](restore-over-a-slow-link.md), with `test/faults/restore/late_restore_write_undoes_later_writes.py`. No release had it.

**The problem.** The operator's link was cut for 15 s. The restore succeeded, and ten seconds after it had ended, the user was restored again.

**The cause.** That fix gave a large write up after ten seconds, and took it not to have run. But the kernel went on sending it, from a socket that was closed.

**The fix.** An empty write first uses up its `ONCE` id. If that shows that the large one has run, a repeat fetches its answer.

The same model showed that, amid an upgrade, such a cut made a small user's restore go in steps that no fence hid (`small_user_is_half_restored_amid_an_upgrade.py`, its only test). A large write is now never given up until fences exist.

**Test.** `TestALargeWriteIsGivenUpOnlyOnceItCannotRun` and `TestWithoutFencesAUserWhoFitsInOneWriteIsNeverWrittenInSteps`.
