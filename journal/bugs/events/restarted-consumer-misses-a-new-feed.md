# A restarted consumer did not notice that its feed was new

A model found it by reading. If a feed was dropped or left out of a restore, and then created again, Go's `Consume` made its group anew and went on. The changes between the two feeds were missing, with no `ErrGap`. A consumer that was running got `NOGROUP`, which was no `ErrGap` either.

**Cause.** A group's place is in its stream, and went with it. `Consume` keeps nothing, so it could not tell a lost group from a new one.

**Fix.** The note that a dropped stream leaves now lists its groups, up to 10,000. `XGROUP CREATE ... RESUME` has such a group begin before the gap that every feed opens with. `Consume` sends that, and takes `NOGROUP` for `ErrGap`.

A gap for every new group on a key that had a feed would need no list, but is false for a group that really is new. A gap without the option would break programs that answer `NOGROUP` by creating the feed and the group again.

A model that tested this found that `MKSTREAM RESUME`, sent before the feed was created again, made a group that the new feed then took for a new one. That is now refused with `NOGROUP`. Its script is `events/mkstream_resume_hides_a_gap.py`.

**Cost.** The list needs format 7.

**Tests.** `TestAGroupThatWasLostWithItsFeedResumesWithAGap` in `internal/redis/command`, and `TestAGroupThatWasLostWithItsFeedGetsAGap` in `client`.

## A group that is younger than the backup

A restore to before a group's creation had no trace of it, so it passed for a new one. Nor did a restore keep the note of a feed that had been dropped before its moment.

A whole restore now marks each stream and note that it leaves out, and no longer lists their groups. Every group that is created there with `RESUME` begins with a gap, unless the new feed has `SNAPSHOT`. Reading the backup's last moment for later groups would have spared some of those gaps, but missed the groups that came after it. A time limit on the mark would have missed a consumer that stays away longer.

**Cost.** A group that really is new gets that gap too, for as long as the cluster lives. To avoid it, create the group first without `RESUME`.

**What is left.** A restore to before the feed's own creation leaves no mark. That backup is the same whether or not the feed was ever made, so the only cure is a false gap for every new group of every new feed in a restored cluster. `TestAGroupResumesWithAGapAfterARestoreToBeforeItsFeed` showed that, until the list was replaced: now [every group that resumes gets a gap](../../decisions/missing-groups.md).

**Tests.** `TestAGroupResumesWithAGapAfterARestoreThatHasNoTraceOfIt`, and `events/group_after_the_backup_gets_no_gap.py`.
