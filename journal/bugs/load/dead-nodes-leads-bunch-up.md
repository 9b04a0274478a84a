# A dead node's leads can bunch up on one neighbour

**Open. Found by** the simulation, when [dated generations](../folders/old-folder-outranks-a-new-history.md) changed what its seeds draw.

One node may win three of a dead node's four leads, or still have two of them after two seconds. `TestADeadNodesLeadsSpreadOverItsRegion` allows neither, and passes only by its seeds: v0.7.0 fails it in 3 of 20.

The cause has not been traced, and no fix has been tried.

**Test.** `TestADeadNodesLeadsSpreadEvenlyInEverySeed`, which is expected to fail.
