# A missing group always resumes with a gap

**The problem.** `XGROUP CREATE ... RESUME` gave a gap only to a group that the cluster knew, or guessed, to have been lost. It kept a list of up to 10,000 names, a mark for restores and an exception for snapshots. Three wrong answers were left, each with a test that was expected to fail:

- [A restore to before the feed](../bugs/events/restarted-consumer-misses-a-new-feed.md) leaves no trace of a group.
- Nor does [an order onto old disks](../bugs/backups/young-group-misses-restored-folders.md).
- The exception for snapshots let [versions fall](../bugs/events/versions-fell-without-a-gap.md) unnoticed.

A restored cluster is the same whether or not the group ever existed. So no better list can help, and only the program knows whether its group is new.

**The choice.** `RESUME` places every group that it creates before the gap that a feed opens with. The list, the mark and the exception are gone. On a key that is named like a feed's stream and is none yet, it is refused. An ordinary stream ignores it, as before.

**The Go client.** `Consume` creates no group, and takes a missing one for `ErrGap`.

| Option | Outcome |
|---|---|
| `Consume` goes on sending `RESUME` | Rejected. A program that had forgotten `CreateGroup` would keep its gap after adding the call. |
| `CreateFeed` creates the groups | Rejected. Programs call that at every start, so a restore would again pass unnoticed. |
| The client notes each group in an ordinary key | Rejected. That is the list again, and a restore loses it too. |
| `CreateGroup`, `StartOver`, and `OnGap`, which makes the first start one more gap | Chosen. A new consumer is still one call. |

`StartOver` covers all of a consumer's streams. So [one gap for each stream](../bugs/events/snapshot-feed-gives-endless-gaps.md), which was the reason for the exception, does not come back.

**Stored data.** The note of a dropped stream keeps its encoding. Its list is read and ignored. Its mark is always written as set, so that a node of v0.8.0 gives the gap too during an upgrade.

**Cost.** A new group must be created once without `RESUME`, or have `OnGap`. A lost group gets a gap even from a feed with a snapshot.

**Tests.** `TestAGroupResumesWithAGapAfterARestoreToBeforeItsFeed`, `TestAGroupThatAnOrderHasUndoneResumesWithAGap`, `TestVersionsFallOnlyAfterAGap`, `TestEveryReleasesNoteOfADroppedFeedIsRead`, `TestAMissingGroupIsAGapUntilTheProgramSaysOtherwise` and `events/versions_fall_without_a_gap.py`.
