# A dead node's leads can bunch up on one neighbour

**Open. Found by** the simulation, when [dated generations](../folders/old-folder-outranks-a-new-history.md) changed what its seeds draw.

One node may win three of a dead node's four leads, or still have two of them after two seconds. `TestADeadNodesLeadsSpreadOverItsRegion` allows neither, and passes only by its seeds: v0.7.0 fails it in 3 of 20.

One such seed was traced. Both heirs passed a lead to the same neighbour within 8 ms, each before it could hear of the other's. That neighbour passed none on, as both leads counted as borrowed: their planned nodes were up, and had fewer. A lead whose planned node is itself over its plan should perhaps not count so. That has not been tried.

**Test.** `TestADeadNodesLeadsSpreadEvenlyInEverySeed`, which is expected to fail.
