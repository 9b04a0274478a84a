# A backup could stand still after a second `start-empty`

**Found by** a model, reading the code. It was not shown on a cluster.

**The problem and its cause.** A lane that starts empty draws its epoch, which may be lower than the last. A reader's cursor then passed for one that is merely ahead, until the new lane had grown as long.

**The fix.** A cursor whose epoch is far above the lane's has diverged, so the backup takes a new copy.

**Test.** `TestACursorBeyondALaneThatStartedEmptyIsRefusedWhateverItsEpoch`.
