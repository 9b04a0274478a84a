# A region that died as another joined was never taken over

**Found** by a model, testing changes of regions: `regions/region_dies_as_another_joins.py`. The dead region's users could neither read nor write, and `regions remove` was refused.

**Cause.** A cell that heard that it was a member put itself in doubt, so that a recovery would bring it the seals that it had missed. A recovery needs every region, so it waited for the dead one. The new cell already counted, so a takeover needed three of four, and a cell in doubt promises nothing.

**Fix.** The cell has forgotten nothing, so it now stays out of doubt, and answers bids. It asks the others once, and takes the seals, lineages and renewals of a takeover's quorum of cells that have kept serving. Only then does it record that it votes. If all have answered and too few have kept serving, it recovers as before. That is needed, as cells that have all restarted wait for the new member to endorse them.

| Rejected | Why |
|---|---|
| Answer bids while in doubt, if that is only for joining | The record of doubt does not say why. And the cell would still never join, so the dead region could not be removed. |
| Ask every region, but stay out of doubt | The removal needs the new cell to commit its stage, which would wait for the dead region. |

**Cost.** None. No message changes, and a cell of v0.7.0 answers the same request.

**Tests.** `TestARegionIsTakenOverAtEachStage` kills each of four regions at each of seven steps. Without the fix it fails at `member`, for all three old regions. The earlier test of that kind brought the region back at once, which hid the wait. `TestARegionThatDiesAsAnotherBecomesAMemberCanBeRemoved` has the removal. The model `resizing` has the new round, and loses a write with fewer answers (`QuorumToVote`), or with one from a cell in doubt (`SureToVote`).

**Seeds.** Without the fix, none of the first 100 seeds of `TestRegionsComeAndGo` stalled, as all their faults pass. In every ninth, a region now stays dark until it has been taken over. With a joining cell put in doubt again, 6 of the first 200 of those make no progress. With the fix, all do.
