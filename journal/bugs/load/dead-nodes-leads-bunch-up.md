# A dead node's leads bunched up on one neighbour

**Found by** the simulation, when [dated generations](../folders/old-folder-outranks-a-new-history.md) changed what its seeds draw.

In 6 of 13 seeds, one node still had two of a dead node's four leads after two seconds. `TestADeadNodesLeadsSpreadOverItsRegion` passed only by its seeds.

| Cause | Fix | Seeds that still fail |
|---|---|---|
| Both heirs passed a lead to the same neighbour, which passed none on. It counted both as about to go back, since their planned nodes had one lead fewer. But that move would only have swapped the two counts. | A lead goes back to a node that is over its plan only if that evens them out. | 2 of 13 |
| Of two equal takers, an heir chose by readiness. So the second heir could take the first one's only outlet. | It takes the later one in the plan. | None of 20 |

**Tests.** That one, now with four seeds, fails only if both fixes are taken out. `TestALeadGoesBackToANodeWithASurplusOnlyIfThatEvensThemOut` guards the first, and `TestOfTwoEqualTakersALeadSpreadsToTheLaterInThePlan` the second.
