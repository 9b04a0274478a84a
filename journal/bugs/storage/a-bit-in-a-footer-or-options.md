# One flipped bit kept a node down

**Found** by a model, testing the store on real processes.

**How it showed.** A bit in the version at a table's end made Pebble panic at every start. One in a name in `OPTIONS` made it refuse the folder.

**Cause.** Neither has a checksum.

**Fix.** A table with a version that the store never writes is damaged. Pebble is shown an empty `OPTIONS`, as nothing in it is needed. Neither costs anything.

**Test.** `TestASpoiledFileGivesTheRightDataOrDamage`.

## A table that could not be cut

A table of format 4 can hold both banks, and Pebble opens it in order to erase one. Damage to its footer or index failed that checkpoint, which stopped the node once. [Hashing those tables](zeros-and-old-files-pass-for-data.md) made that so for a bit anywhere, as another model found.

**Fix.** Pebble is shown a *husk* in place of such a table: one that opens, and whose only block spans all keys and cannot be read (`lsm/husk.go`). Reads and merges meet damage, and the cut, which is only made when the table has nothing to keep, drops it. An empty table would have done for the cut, but a reader or a merge would have taken it for the truth. It costs a read of each such table's index as a process first opens it.

**Tests.** `TestADamagedTableOfFormat4FailsNoCheckpoint`, `TestEveryKeyOfATableThatHasChangedIsRightOrDamaged`, and `storage/one_bit_in_an_inherited_table_ends_the_node.py`.

An index that decayed after the process had opened its table still stopped the node, as Pebble keeps the file open, and has no call to drop it. So what the first read took of such a table now stays in memory, and Pebble is given that. It costs the size of the index until the next start. The scrub reads the file itself, and so still finds the damage. The test is `TestATableOfFormat4ThatDecaysWhileOpenFailsNoCheckpoint`.
