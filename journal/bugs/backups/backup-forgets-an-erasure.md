# Two ways for a backup to forget an erasure

**Found by** models, testing backups, with `test/faults/restore/lost_list_revives_an_erased_user.py` and `test/faults/backup/second_copy_hides_an_erasure.py`.

**The problem.** A restore or export of an earlier moment brought an erased user back, although the backup had the erasure.

**The causes.** A reader believed the listing of `erased/`, so a lost list went unnoticed. And it skipped the generations that began before its own, although a second writer may go on with one of those.

**The fix.** A segment's name and a copy's record say whether a list belongs to them. A missing list is damage, and a reader then takes the tombstones from the segment or the copy itself. Refusing would have been simpler, but one lost list would then have cost every earlier moment. The lists of all generations are read, which [went too far](given-up-erasure-hides-a-user.md).

**The cost.** A copy of format 6 does not say whether it has a list. If the newest has none, a reader of an older generation goes through that copy too.

**Tests.** `TestEveryListedMomentIsExactOrTheDamageIsNamed` and `TestAnErasureInAnOlderGenerationCounts`.
