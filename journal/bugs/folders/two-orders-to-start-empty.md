# A second `start-empty` sealed another region's epoch

**Found by** the simulation, in seed 9010757. No release has the bug.

**How it showed.** In a cluster of two regions, a node stopped on a committed record: "a record is about region 3, and the cluster has 2". It would have stopped again at every start.

**Cause.** [`start-empty` draws a random epoch](start-empty-reuses-epochs.md), and an epoch's low bits name its owner. That did not matter as long as the recovery leapt, as a leap ends in an epoch of the cell's own. But if two regions take the order, one may hear from the others only after they have recovered. It then has no cause to leap, and sealed the epoch as drawn. Its owner could be any region, or none.

**Fix.** The drawn epoch is the cell's own. Every other epoch comes from `Next`, `leap` or a peer.

**What failed.** The test's first version only cut the second cell off. It had its reports by then, leapt at once, and showed nothing.

**Test.** `TestASecondOrderToStartEmptySealsOnlyItsOwnEpochs`. There is no script, as it takes a race that real processes do not meet on demand.
