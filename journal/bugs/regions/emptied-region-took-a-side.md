# A region that was emptied in a dispute voted with its neighbour

**Found by** a model, testing the store on real processes. One of three regions had wrong data, and a sound one lost its disks. Started empty, it loaded the wrong region's data, which then won by two to one. With four regions in a tie, emptying a wrong one only brought the tie back.

**Cause.** A replica without data could take a copy during a [dispute](../storage/wrong-data-spread.md), and the count took that copy for a witness of its own.

**Fix.** No copy passes between regions while either end knows of an open dispute. A cell that came empty, and that the logs cannot fill, *abstains*, and the majority is that of the other regions. It loads once they have agreed. A cell that the logs do fill has worked its data out for itself, and votes.

Marking copied data as having no vote was the other way. The mark would have to outlive restarts and rebuilds, and the copy be made twice if it lost.

**Cost.** Three regions, of which one is wrong and one has lost its disks, are tied, and wait for an operator.

**What it cannot do.** The loss of a sound region's disks in a tie looks just like an operator emptying a wrong one, and ends the tie. What loses is set aside. A copy from before anybody knew of the dispute counts.

**Tests.** `TestARegionThatIsEmptiedInADisputeTakesNoSide`, `TestCount`, and `storage/emptied_region_takes_the_wrong_side.py`.
