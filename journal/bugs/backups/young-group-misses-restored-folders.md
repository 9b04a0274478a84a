# A group that was younger than restored folders got no `GAP`

**Found by** a model, testing restores, with `test/faults/events/young_group_gets_no_gap_after_restore_folders.py`. A consumer had handled an order that the restore undid. It created its group again with `RESUME`, and read on with no error.

**Cause.** The copy had no such group, so it counted as new, and began after the stream's gap.

**Fix.** A stream that finds itself under another founding leaves the note that [a whole restore does](../events/restarted-consumer-misses-a-new-feed.md). Every group that resumes then begins with a gap.

**Cost.** So does one that really is new, unless it is first created without `RESUME`.

**What is left.** The note needs format 7, which a copy from before `finish-upgrade` lacks. And an order onto old disks can undo a group in the same way. The note would cure that too, but most orders only follow a move and lose nothing, and every new consumer would get a false `GAP` from then on. That was not tried.

**Tests.** `TestAGroupThatIsYoungerThanRestoredFoldersResumesWithAGap`, and that script. `TestAGroupThatAnOrderHasUndoneResumesWithAGap` showed what was left, until the note was replaced: now [every group that resumes gets a gap](../../decisions/missing-groups.md).
