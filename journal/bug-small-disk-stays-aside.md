# A disk that was too small stays aside

**Open.** It was left by the work on [full disks](full-disks.md).

One node's disk fills, and counts as stalled. Its peers go on, and the data is later deleted. The node never catches up, as it cannot reach the deletes without storing the writes before them.

**Test.** `TestADiskThatWasTooSmallCatchesUpOnceTheDataFits`, which is expected to fail. The simulation's disks have no size, so the test calls one exhausted while it has over 20 keys.
