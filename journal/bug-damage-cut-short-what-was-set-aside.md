# Damage cut short the data that was set aside

**Found by** a model, testing the store on real processes. A folder with one flipped bit in a table returned after `start-empty`, and was [set aside](bug-given-up-data-was-erased.md). The manual's steps then served none of its keys.

**Cause.** The copy ended at the first damage, and dropped the chunk that had met it. The shard's own files were kept too, but a replica that starts on them finds the damage, and waits for a sound copy.

**Fix.** A copy that meets damage begins again, and passes over it (`store/rescue.go`). In a table it searches for the first key at which a seek succeeds. It reads history by its pointers, one value at a time. A patch of a value that is lost is left out. The manual no longer says that the shard's own files can be served.

**Cost.** None for sound data. Damaged data is read up to twice, and each damaged place in a table took a second or two. The first attempt began its search with a step far below a key's last byte, and took three times as long.

**Still open.** A seek reads a block of every layer, so the copy lacks what any table has in the range of a damaged block. That range is wide if the table is small, or its index is damaged. Those keys are in the `.as-saved` files, which no cluster serves. An older table's value may be out of date, but a newer one's could be had by reading each table alone. That was not tried. `ONCE` ids behind a damaged one are left out too.

**Tests.** `TestTheCopyThatIsSetAsideGoesOnBehindDamage` and `storage/damaged_data_set_aside_cannot_be_read.py`. `TestADamagedBlockCostsTheCopyThatIsSetAsideNoOtherTablesKeys` is expected to fail.
