# A second reading of the tests that were made less strict

Each of these was changed after it had failed. A model that had written none of them compared the old test with the new one, and with the promises.

## Weaker, and now strict again

| Commit | What it stopped checking | Now |
|---|---|---|
| 329b3b8e | No pop met a fault in `TestABlockedClientOutlastsAMoveAnElectionAndATakeover`. The old test was wrong to forbid `UNKNOWN`, which the manual allows there, but the new one dropped the case. | It runs both ways. A pop that meets the fault may end only with an element or with `UNKNOWN`. The list must then lack exactly one element, or after `UNKNOWN` at most one, which the old test never looked at. |
| d398cc1c | `TestASenderThatReadsNothingMeanwhileIsNeverStuck` set `deaf` by hand, so a patrol that never noticed such a sender would have passed. | The patrol must notice. The test gives it its turns, as a patience of 300 ms took a busy host's pauses for the sender's. |
| d398cc1c | A halting pipeline lasted 30 s of the test's own clock, and not 90. | It has 60 parts again. |
| a2ec1c19, a63ee4e8 | `TestOverloadedFollowersStillReplaceADeadLeader` allowed 2 s, where the target is one. The old test had shown a real fault, the split vote. | That fault has been fixed since. The test asks for a serving leader within a second, and for writes within that second too. |
| The guard of `TestDeviceHasBadSectors` | It counted one block twice, on the disk and in its cache, and did not count the value that was added for the log. | The store's files must have their value, and each value must spoil a block. The log's own report of damage shows that the second was in the log. |
| 34324a5a | The simulation keeps only its consumers' first complaint, so an excused `GAP` hid any later one. | Another complaint replaces a `GAP`. The excuse itself is right: see below. |

## The old test was wrong, or nothing was lost

| Commit | Why |
|---|---|
| 34324a5a | An order that may have given up data must give readers a `GAP`, as no node can know that it gave up none. The old test forbade what the manual promises. The new one still wants every change in the streams. |
| 9e7703dc | To move four leads within 5 s, a node must move them without seeing the effect of any. [That sent leads round in circles](../decisions/starved-nodes.md) on real machines. No promise names a time. The new test wants the first lead gone sooner than before, and still exactly four handovers. |
| 815af038 | f63f3332 has already taken back the excused second. The `history` case was added as one that fails, with the same limits as the others. Its cure is speed. |
| 83a4385a, 266c5501 | The old operator expected a cluster to go on by itself when one region is emptied and all others restart. The model `returning` shows that this serves old data, without the rule `Wary`. The operator counts restarts at any time of a run, which is more than the rule needs. `TestALostRegionNeedsNobodyIfTheOthersRestartInTurn` covers that difference, with no operator. |
| c8097582 | Only the set-up changed. It had put every region on copies at once, which rightly waits for an order. No fault or check of those tests changed. |
