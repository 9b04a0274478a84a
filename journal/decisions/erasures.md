# Erasures: every step that destroys something durable

## Problem

Most of v0.3.0's lost writes were one mistake: data was destroyed before its replacement existed. Random seeds seldom show that, since a disk has to be lost in the short time between the two. So a review, by a model that wrote none of the code, listed each such step, and aimed a loss at it.

Tests are named without `Test`. They are the simulation's, unless a package is given.

## Logs

| Step | Safe because | Test |
|---|---|---|
| Trimming, and recycling a segment | A durable checkpoint covers it, all regions but one have its entries, and no copy under way needs it. Runs beyond a hole are kept. | `HalvesOfALongSplitCatchUp`, `CopyOutlastsTheLog`, `LeaverLeadsUntilItsEntriesAreSpread` |
| Raft overwrites a tail | It was never committed. A member that may have forgotten votes as if it held the best log. One whose tail a recovery went on without is rebuilt instead. | `OldDiskDoesNotOutvoteTheOnlyCopy`, `RecoveryOverwritesNoMembersConfirmedWrites` |
| A lane's tail is overwritten | It is not final, and the new owner has asked all regions but one. A conflict with a final entry stops the region. | `CutOffHomeRefusesAndItsTailNeverSurfaces`, `ForgottenEpochReturns`, `RegionStopsRatherThanOverwriteAFinalEntry` |
| A provisional generation's blank entries are dropped | They have no data, and no checkpoint covers them. | `PowerCutWithLateNodesCostsNoRebuild` |
| The last sync ends at its first bad frame | If it was torn, none of it was acknowledged. If it was damaged, the disk is merely old, and is distrusted like any other. | `wal`: `PowerLossKeepsWhatWasSynced` |
| A mend overwrites a tail | It restores the very log that the replica had. | `LogsAreMendedThroughRestarts` |
| Runs beyond a hole are dropped | The replica has caught up with an established generation, or both other members vouch for it. | `EntryThatACellHasLostComesFromAnotherRegion`, `CellsThatHaveAllLostAWriteRefuse` |
| A node forgets the log of a shard for which it has no checkpoint | Its directory says that it is no member. A new member saves a checkpoint at once. | None: see below |

## Replicas

| Step | Safe because | Test |
|---|---|---|
| A stale replica switches to its leader's copy, and drops its log | The copy is whole and durable, and has all that was established in that log: see [staged rebuilds](staged-rebuilds.md). | `LaggardErasesBesideALostDisk`, `RebuildIsAllOrNothing`, `OverwrittenTailCostsNoCellItsData`, `VouchingCostsNoCellItsData`, `RestartErasesUpToDateFollowers` |
| A stale replica drops its part of a load | It has applied all its log, so the load's end is not there. | `LaggardIsRebuiltDuringALoad` |
| A replica is rebuilt from a damaged leader | It had no sound data, and the cell needs its vote to load some. | `OutrankedMembersEraseForADamagedOne`, `DamagedLeaderCostsNoMemberItsSoundData`, `DamagedLeaderWithEmptyMembersLoadsACopy` |
| A former member retires, with its log | Three of four voters committed its leaving, and so two that stay have all before it. No member changes while the cell is in doubt. One that only hears of its leaving [waits for a leader's word](../bugs/backups/gateway-erases-a-restore.md). | `AnyLossMayFollowARetirement`, `MembersFromAForgottenHistory`, `FoundersWaitForTheNodeThatTheCellWasMovingTo` |
| A replica that is ahead of a merge of v0.3.0's empties itself | What it had applied was final, and is in the log of the leader that merged. | None: see below |
| Marks are dropped | That only lowers trust. | `marks`: `AGapInTheClocksVoidsTheMarks` |

## Cells

| Step | Safe because | Test |
|---|---|---|
| A load or a merge switches banks | The copy is whole, agrees with all final entries, is no older in any lane, and is continued with the cell's later entries. One checkpoint switches. | `AllButOneRegionEraseTheirData`, `AnyRegionMayBeLostWhileTwoOfThreeLoad`, `AnyRegionMayBeLostWhileAllMerge` |
| A former leader goes back to an older copy | The entries that it had applied come with the copy. | `AnyLossMayFollowASwitchToAnOlderCopy` |
| The spare bank is erased | Nothing counts on it before the switch. | `CopyLeavesASourceThatHasDied`, `FollowerIsRebuiltDuringALoad` |
| A damaged follower switches to its leader's data | All of the copy was read, and the follower's log goes on from it. | `cluster`: `AFlippedBitInManyStoresLosesNothing` |
| A region that was declared lost empties itself | An operator said so, and another region has recorded it. | `OrderThatNoRegionHasHeardOf`, `OldDiskBringsBackADeclarationOfARegion`, `DeclarationInterruptsALoad` |
| A node that was declared lost is outranked | The same, and only once the recovery has ended. | `NodeDeclaredLostWhileNoRegionAnswers`, `OldDiskDisownsNoMemberThatHasReturned` |
| A copy that v0.3.0 began in place is replayed | That release had committed the erasure. The cell is no source until a staged copy ends. | `cluster`: `FoldersOfEarlierVersionsOpen` |

## The store

| Step | Safe because | Test |
|---|---|---|
| A history file is deleted | The commit that stops naming it is durable, with its live entries in a synced file. | `history`: `SweepNeverPassesOverAnEntryInSilence` |
| Stray files are deleted at a start | The last stamp does not name them, and the witness shows that it is the last. | `store`: `ShardWithADamagedManifestIsLostUntilACopyIsSaved` |
| A file of `ONCE` outcomes is deleted | All of them are overdue by the earliest agreed date. | `once`: `HeldSetOutlivesItsFiles` |
| A folder that was set aside is deleted | A whole copy has been saved. | The same |
| A converted shard is cut from the old store | Its new folder has been synced and renamed into place, and is not forfeit. | `store`: `ConversionSurvivesALossOfPowerAtAnyPoint`, `ConversionKeepsWhatIsDamaged` |
| The old store and the scratch folder are deleted | The one is empty, and the other was never in use. | `store`: `InterruptedConversionGoesOnAtTheNextStart` |

## What broke

A rebuild was allowed to erase first, as its source is in its own region. That argument covers the loss of a region. It covers one disk in each only if a second member stays whole, and nothing saw to that.

| | Faults | Result |
|---|---|---|
| 1 | The power fails, and each region's leader is late. An operator vouches, truly, which logs an entry. The leaders return with longer logs. | Both other members are outranked: 8 of 12 replicas empty themselves. One lost disk in each region then loses everything, and the cells serve empty. |
| 2 | The power fails during elections, and each winner is late. The others commit the deposed leader's tail. No operator acts. | Both are rebuilt when the winner returns, with the same end. |
| 3 | In each region one member lags, one is down, and the leader has a flipped bit. | The laggard erases sound data to give the leader a quorum. The third then falls behind, and does the same. No replica can be read, although eight disks never had a fault. |

For 1 and 2, members then discarded their data one at a time, until a quorum held the best log. The price is that the second waits for the first, even if that is down. In 240 runs of those two states, under random crashes, reboots and pauses, no two members were empty at once. But 9 of them stalled for good: an outranked member and one that had only diverged each waited for the other. With that mended, 700 runs passed. `NoMemberIsEverEmpty` and `OutrankedAndDivergedMembersDoNotWaitForEachOther` keep both.

For 3, a damaged leader keeps its log for members that are away, and rebuilds none that has data while another could make the quorum. In 60 runs, with further restarts, all twelve replicas ended sound. In half of those the leaders found their damage only during the rebuild, which still costs the laggard its data.

Reading found a fourth. A folder that was set aside went with the next checkpoint, which a dropped rebuild or a frozen cell saves before any copy is whole. It now stays until one is.

Staging a rebuild, as a load is staged, would remove all three causes at once, and needs room for the shard twice. It has [since been built](staged-rebuilds.md).

## What is only argued

- **A merge of v0.3.0's.** No release writes that record now, so the simulation cannot. A former leader meets it only if it was stopped between the merge's commit and its own applying of it.
- **A forgotten log.** A learner would have to become a voter before its first checkpoint is durable, and then restart with a directory that lacks it. It then counts as an empty disk.
- **Damage to the very last sync**, followed by a reboot, goes unnoticed. To lose a write it must hit all four of its disks within 200 ms of it. That leaves no holder, so the fault model allows it.

## Do the checks notice?

Before these fixes, each change below was made to the product, and met seeds 1 to 300. The scripts were run for those that survived.

| Change | Seeds that fail | Scripts that fail |
|---|--:|--:|
| Trust a rebooted disk | 2 | |
| Erase at a copy's first chunk | 1 | |
| Recover without absent members | 1 | |
| Change members while in doubt | 1 | |
| Promote a learner at once | 0 | 3 |
| Keep no log for two regions that lag | 0 | 3 |
| Drop a cell's later entries from a copy | 0 | 2 |
| Never mend a log | 0 | 2 |
| Recover although no cell is sound | 0 | 2 |
| Forget what damage has cost | 0 | 4 |
| Rank founders by their last entries alone | 0 | 1 |
| Keep an outranked log | 0 | 1 |
| Take every log from the copy at a switch | 0 | 0 |
| Send a copy that is older than was asked for | 0 | 0 |

The last two have a second guard each: the leader has put its entries in the copy, and asks only a region whose beacon has enough.

The custody excused none of the three losses: one disk in each region may always be lost. The seeds did not get there. The first two need the same rare state in two regions at once, and no seed then damaged a store. So these rules rest on their scripts, and a passing run of 300 seeds says little about them.
