# `HS.MOVE` and `ONCE` stored names of any size

**Found by** a model, testing limits on real processes. One `HS.MOVE` with a key of 3 MB gave other users errors for 12 s, over links of 1 MB/s, and its name stayed on every replica.

**Cause.** A key's size was checked only as its value was saved. A header and an outcome store the partition's name with no key.

**Fix.** `HS.MOVE` and `HS.DO` refuse a key over 64 KiB. By reading there was a third way: a visitor's `DEL` of such a key stores nothing, but could move its partition. Such a partition no longer follows its writer.

**Tests.** `TestAPartitionIsNotNamedByAnOversizedKey` and `TestOversizedNameIsNotHandedOff`.
