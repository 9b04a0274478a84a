# A write to a directory that had moved stopped every replica

**Found by** `TestTwoFullRegionsStopEveryOwnerFromAdding`, when an unrelated change made a node amend its region's record after the test had moved that partition.

**Cause.** Before it applies an entry, a replica checks that each partition which has moved is where the entry's owner had it. It looked for the header in the slot of the partition's name. The directory's partition is stored in slot 0, whatever its name hashes to. So the replica found no header, took the entry to be out of order, and stopped.

**Reach.** The partition moves only if another region writes to it in earnest, as that test does. We know of no way for an operator to bring that about.

**Fix.** The check looks in the slot where the partition is stored. **Test.** `TestTheOrderOfAReservedPartitionIsCheckedInItsOwnSlot`.
