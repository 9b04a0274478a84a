# A disk that was too small stayed aside

**Found by** reading, in the work on [full disks](../../decisions/full-disks.md).

One node's disk filled, and counted as stalled. Its peers went on, and the data was later deleted. The node never caught up.

**Cause.** It could not reach the deletes without storing the writes before them. And it had spent its reserve on those writes, so it had no room for a copy either.

**Fix.** A member does as a region does, and stops 128 MiB into its reserve. Its leader calls it stale, for as long as the other two members answer and have room (`group/reliance.go`). It keeps its data and its vote, and tries a copy at growing intervals. A leader hands over first. If the cell comes to need the member, it is sent entries again.

**Cost.** The member stops a shard's worth of writes sooner, and copies its shards once even if room is made a moment later. If another member dies when it has fallen behind the log, the cell waits for its next try, or for room.

**Tests.** `TestADiskThatWasTooSmallCatchesUpOnceTheDataFits`, `TestADiskThatIsTooSmallSeldomCopiesAndStillMakesAQuorum`, and on real processes `TestOneSmallDiskCatchesUpOnceTheDataFits`. The first had gone from ample to exhausted with one key, as no disk does that only its node writes to. It now has a reserve, and the staged copy counts against it.

**What cannot be done.** A disk whose reserve has gone to something else, or to an earlier release, has room for nothing. Only erasing a replica before it has a copy would free any, and rule 2 of [the fault model](../../../docs/contributing/details/promises.md#the-fault-model) forbids that. It waits for an operator, and status says so. `TestADiskWhoseReserveIsGoneCatchesUpOnceTheDataFits` is expected to fail.
