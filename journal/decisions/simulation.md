# What the simulation found

## The problem

The core has two layers of consensus, disks that forget, and routers that retry. Its bugs need three or four faults in the right order, which a real cluster meets a few times an hour and never twice alike. So the production state machines run in [a seeded simulation](../../docs/contributing/simulation.md), at about 15 simulated seconds in 0.12 s of one core.

## The bugs

No seed's clients saw a confirmed write lost or run twice, though a few seeds left a replica or a cell without one. The bugs were in catching up, and in the order of one connection's commands. Each has a test that was seen to fail without its fix, except where noted.

| Bug | Found by | Test |
|---|---|---|
| **Catching up** | | |
| A load wanted a copy that had applied the cell's unfinished tail. That took a takeover, which the loading cell held up. | Progress check; 7 of the first 2,000 seeds, with the next | `TestCopyMustFillTheGapButNeedNotCoverTheTail`, `TestLoadKeepsEntriesBeyondTheCopy` (not run without the fix) |
| Two lagging cells loaded from each other for ever. | The same | The first of those |
| After a long split into halves, no copy was new enough in every lane. | Reasoning about those two | `TestHalvesOfALongSplitCatchUp` |
| Two recovering cells each raised an epoch, and so restarted the other, for ever. | Progress check; 1 seed in 4,000 | `TestRecoveryOutlastsAnotherCellsHigherPromise` |
| A follower whose acknowledgement was lost just before a compaction never got another entry. | Progress check; 1 in 81,250 | `TestFollowerWhoseAcknowledgementWasLostOutlivesCompaction` |
| A cell fetched the first batch of a long unconfirmed tail for ever. | Progress check; 2 in 32,500, both with two regions | `TestHeldTailOfSeveralBatchesBecomesFinal` |
| Two of three regions each dropped entries that the other lacked, and the third then lost its disks. | Progress check; 1 in 46,000 | `TestLogIsRetainedWhileTheCellItselfLags` |
| A forgotten generation's 17 random bits were drawn again, so a term was used twice. A leader believed a pulse from its last life, and ignored a follower for ever. | Progress check; 1 in 46,000 | `TestGenerationsWithOneCounterDiffer` (not run without the fix) |
| An old disk could bring back an operator's word that a region was lost. | Review | `TestWordThatARegionIsLostEndsWithTheGeneration` (not run without the fix) |
| Every region's cell moved to new nodes during a split. Copies come without the log, so neither half kept what the other lacked, and all four loaded for ever. | Progress check; 1 in 600,000 | `TestCellsThatMoveDuringASplitKeepWhatTheOtherHalfLacks` |
| A copy's source restarted, got a late repeat of the first request, and sent the rest from a new snapshot. The replica kept old values. | Digest check; 1 in 200,000 | `TestCopyIsOfOneSnapshot` |
| A replica that had left its cell and returned voted for a member that had missed both, so the cell [lost committed entries](forgetful-disks.md#a-learner-has-a-past). | The watch; 1 in 200,000 | `TestReturningLearnerDoesNotVoteForAMemberThatMissedItsLeaving` |
| **A write that ended in `UNKNOWN` ran after its connection's next** | | |
| The router had left it in one cell, and turned to another. | Order check; 42 in 2,000 | `TestConnectionKeepsItsOrderWhenItsCallsTurnToAnotherCell` |
| It reached its home after its deadline. | Order check; 2 in 4,000 | `TestWriteThatReachesItsHomeAfterItsDeadlineIsRefused` |
| A replica led again, and repeated its last office's orders. | Order check; 1 in 81,250 | `TestLeaderDoesNotRepeatOrdersFromItsLastOffice` |
| A deposed leader's order arrived after 250 ms of its successor's silence. | Reasoning about that one | `TestDeposedLeadersOrderDoesNotLandBehindItsSuccessors` |
| It had a `ONCE` id, and its first copy sat in a paused leader's socket. | Order check; 1 in 32,500 | `TestOnceWriteLeftInAnotherCellHoldsUpItsConnection` |
| Its cell loaded a copy of the data, and went on under the same leader. | Order check; 1 in 56750 | `TestOrderFromALeadersEarlierOfficeIsNotTaken` (the seed was run without the fix, not the test) |
| The first of these fixes let a held-up call be answered after 1.8 s. | Answer check; 11 in 4,000 | `TestCallThatWasHeldUpStillEndsInTime` |
| So did younger calls that were taken back, and queued in front of it. | `homestead verify`, and no seed | `TestCallThatIsStillHeldUpEndsInTime` |
| **Pipelined reads went backward** | | |
| Two ran out of order at the home, within one entry. | Session check; 4 in 32,500, with the next | `TestReadsThatReachTheHomeOutOfOrderDoNotGoBackward` |
| The second ended first, and the first was then run again. | The same | `TestReadAtTheHomeDoesNotEndBeforeTheOneAheadOfIt` |
| **Decoding** | | |
| A record about a lane that does not exist was a panic. | `FuzzRecords` | Its corpus |

## Two choices

**A split into halves.** The options were to merge two regions' data partition by partition, or to keep the log. A merge that is interrupted leaves each slot at a different position, and the store cannot list a partition's keys. So entries that two regions lack outlive the log's budget, and writes are refused once that has gone on for 10 s. The merge was not built.

**Order after `UNKNOWN`.** The checker could have excused such writes, as their clients were told nothing. But a stock client sends `SET` again with a newer value, and the old one must not win. So a router holds the connection's next calls on that partition until the stray write has expired, and orders carry their deadline on the home's clock. The cost falls only on a connection that got `UNKNOWN` while its router changed regions.

## Wrong guesses

- **That passing seeds meant a sharp simulation.** 29,000 passed while [removing whole rules](../measurements/mutations.md) went unnoticed. The traps and the watch came from that.
- **That expiring keys had nothing to do with the protocol.** The reads that went backward appeared only once they were added, after 81,250 seeds without a sign.
- **That a cell never has two leaders with leases.** When a region that has replaced its members is wiped, the founders may elect one too. That is by design: it stays in doubt, as no region answers it. The watch was first narrowed to two leaders of the same members, or two that serve. A review found that too lax: it excused any leader that was loading a copy, which can still consent to a takeover. Now the leader of the earlier members is excused only if its generation was never seen to serve. That held in 232 scripted runs that had such a pair. No other check was changed to pass a seed.

## The long runs

| Code | Seeds | Failed |
|---|---|---|
| 5301168 | 81,250 | 2 |
| 09504f5, with expiring keys and two-region maps | 32,500 | 8, one of them the watch's own mistake |
| 4b8e3fd | 56,750 | 1 |
| 6d2a97c | 46,000 | 2 |
| 2de1091 | 100,000 | 0 |
| 58b44df, with small caches | 24,000 | 1 |
| 46a4f89 | 53,000 | 2 |
| e475c07 | 21,800 | 0 |
| 4413a05 | 200,000 | 2 |
| 511f379, with the fixes for those two | 400,000 | 1 |
| 90eafe4, with the fixes for all three | 250,000 | 0 |
| 9c66fcd, with the same | 140,000 | 0 |

All of those failures are fixed: those of 58b44df and 46a4f89 in `TestSeedsThatOnceFailed`, and the others above.

## What is left

- A call that the network delayed for over 750 ms past its deadline could run out of order. [Its deadline now travels with it](connection-order.md), which `TestDelayedCall` and `TestDelayedMove` check, the second with a delay of 8 s.
- A replica that is rebuilt during a split lacks the entries kept for the other half. It is not promoted or handed the lead, but it can win an election. If such replicas lead a shard in every region when the split ends, the shard waits until another member leads. They now hand over by themselves: `TestRebuiltLeadersAfterASplit`.
- These runs lost only one node's or one region's data at a time. [Losing more](lost-disks-in-simulation.md) came later.
