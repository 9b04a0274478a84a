# A quick copy left a small disk with no room for any other

`TestOneSmallDiskCatchesUpOnceTheDataFits` failed once, on a crowded host. A member that was short of room switched to a copy. For the next two minutes it began no other, though all the data had been deleted.

**Cause.** A copy is dropped once the disk is `Critical`, and none begins there. But that level is measured every 100 ms, and a whole copy was switched to at once, whatever the level. So a copy that was larger than the data that it replaced could carry the disk past that level for good. The crowded host had slowed the writes, so that one try came when the data was only a little too large.

That state was not caught again on real processes. With the writes slowed, the folder grew at each try, from 81 to 104 and 129 MiB, and it peaked at 175 during one copy. `Critical` is at 144. The simulation had hidden the race: its test measured the disk as a copy began, "as so small a copy takes next to no time".

**Fix.** A stale member whose disk is overdrawn waits 300 ms after the last chunk, and drops a whole copy too if the disk is then `Critical`. So after a switch it has at least the old data's size to spare. A copy that mends damage is as large as what it replaces, and switches as before.

**Not chosen.** Refusing any copy that is larger than the old data needs two sizes that compare, and a copy of keys has yet to be compressed.

**Test.** A third case of `TestADiskThatWasTooSmallCatchesUpOnceTheDataFits`, which measures only at intervals.
