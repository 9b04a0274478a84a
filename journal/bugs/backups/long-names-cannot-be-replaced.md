# A user with long names could not be restored

**Found by** a model, testing backups, with `test/faults/restore/long_names_cannot_be_replaced.py`.

**The problem and its cause.** A restore deleted 10,000 keys in one write, whatever their names. With long ones, every attempt passed the limit of 16 MiB.

**The fix.** A step is bounded in bytes, as an erasure's is. A restore in one write that passes any limit is made again in steps.

**Test.** `TestAStepThatClearsIsBoundedInBytes`.
