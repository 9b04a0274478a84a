# Two restarts in a cell count as a restart of its region

**Open.** Found by a model, checking a record of requests under random faults.

**How it shows.** One region loses its disks, and two of three processes restart in each other region. The shard waits for `declare-lost` in the empty region. Rule 4 promises that only if all the others restart together. Nothing is lost.

**Cause.** A cell with two restarted members forms a new generation, which has to be endorsed again. So no cell has kept serving, and the [empty region's folders are awaited](../../decisions/where-a-folder-counts.md#all-regions-but-an-empty-one-return).

**What failed.** We let the member that never stopped carry the endorsement over, in its answer to those that rejoin. That ended the wait, and lost a confirmed write in `TestANodeThatKeptRunningEndorsesNoneThatReturn`. The member may have been cut off, and declared lost, while the other two served on other machines. If they then return to their first ones in two regions, those trust each other, and serve old data. Only the length of the outage tells the two runs apart, and no write's safety may depend on a clock.

**Test.** `TestALostRegionNeedsNobodyIfEachOtherKeepsANodeRunning`, which is expected to fail.
