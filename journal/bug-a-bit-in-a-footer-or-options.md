# One flipped bit kept a node down

**Found** by a model, testing the store on real processes.

**How it showed.** A bit in the version at a table's end made Pebble panic at every start. One in a name in `OPTIONS` made it refuse the folder.

**Cause.** Neither has a checksum.

**Fix.** A table with a version that the store never writes is damaged. Pebble is shown an empty `OPTIONS`, as nothing in it is needed. Neither costs anything.

**Test.** `TestASpoiledFileGivesTheRightDataOrDamage`.

**Open.** A table of format 4 can hold both banks. Damage to it can fail the checkpoint that erases one, which stops the node once. `TestADamagedTableOfFormat4FailsNoCheckpoint` is expected to fail.
