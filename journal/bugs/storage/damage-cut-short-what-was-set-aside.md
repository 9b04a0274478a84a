# Damage cut short the data that was set aside

**Found by** a model, testing the store on real processes. A folder with one flipped bit in a table returned after `start-empty`, and was [set aside](../erasure/given-up-data-was-erased.md). The manual's steps then served none of its keys.

**Cause.** The copy ended at the first damage, and dropped the chunk that had met it. The shard's own files were kept too, but a replica that starts on them finds the damage, and waits for a sound copy.

**Fix.** A copy that meets damage begins again, and passes over it (`store/rescue.go`). In a table it searches for the first key at which a seek succeeds. It reads history by its pointers, one value at a time. A patch of a value that is lost is left out. The manual no longer says that the shard's own files can be served.

**Cost.** None for sound data. Damaged data is read up to twice, and each damaged place in a table took a second or two. The first attempt began its search with a step far below a key's last byte, and took three times as long.

**Tests.** `TestTheCopyThatIsSetAsideGoesOnBehindDamage` and `storage/damaged_data_set_aside_cannot_be_read.py`.

## Other tables' keys in the range of the block

A seek reads a block of every layer, so the copy lacked what any table had in the range of a damaged block. That range is wide if the table is small.

**Fix.** In such a range each table is read alone, but only for its keys (`lsm/glean.go`). Each value comes from Pebble's own lookup, as for any read. That stops at the newest layer that has the key, and passes the damaged table only if its filter lacks the key. So no replaced or deleted value comes back, and no code of ours merges layers.

**Cost.** None for sound data. In the range, a lookup for each key. The filter takes about one absent key in a hundred for present, and that key is left out, as the block may have replaced it.

**Tests.** `TestTheCopyThatIsSetAsideHasWhatCanBeReadAndNothingOld` spoils a random place in layers of puts, patches, deletions and drops. `TestADamagedBlockCostsTheCopyThatIsSetAsideNoOtherTablesKeys` had failed for another reason than it said: its block also had the last checkpoint's stamp, so the shard did not open at all. It now has a later checkpoint, and allows the block's own four keys to be lost.

## A damaged index, and `ONCE` ids

No lookup passes a table whose index is damaged, so the copy had only newer tables' keys in its range. And one damaged `ONCE` id cost all those behind it, or all, if the node had found it as it started.

**Fix.** An index follows from the data blocks, whose ends their checksums show. So the rescue writes the table again in memory, with Pebble's own writer (`lsm/reindex.go`). If that gives the very same data blocks, it puts the index back into the file, and checks the whole. Reading the blocks directly was rejected, as our code would then have to merge layers. Damaged `ONCE` ids are passed over.

**Cost.** None for sound data. A damaged table is in memory twice.

**Tests.** `TestADamagedIndexCostsTheCopyThatIsSetAsideNoKeys` has both formats of table, with one or two levels of index, and dropped ranges. `TestADamagedOutcomeCostsTheCopyThatIsSetAsideNoOthers` kept none of 100 ids before.

## What no copy can have

A damaged data block or list of dropped ranges may have replaced or deleted any older key in its range. Two disks that differ only in that part look the same, so such a key is left out unless the table's filter clears it.

**Still open.** The rescue also gives up on a table whose index is on a sector that cannot be read, or whose footer or properties are damaged. It reads no further in a second table that is damaged in the same range, or in a file of `ONCE` ids that has lost an entry's length. Those keys remain only in the shard's own files. The same cure does not reach a footer or properties, as only they say where the data blocks end and the dropped ranges lie, and a table that had lost its ranges would bring deleted keys back. `TestADamagedFooterCostsTheCopyThatIsSetAsideNoKeys` is expected to fail.
