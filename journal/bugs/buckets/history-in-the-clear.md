# Objects of history could be read and forged

**Found by** a model, reading the manual's warnings. Whoever could read the bucket had every old order. Whoever could write it could change one, as a checksum is easily made again.

**Fix.** Each object is encrypted with AES-GCM, in records of 4 KiB, so that any range can be read. Its key is drawn at the upload, and is kept only in its stub. The first plan was a key for the cluster, like the backup's. None is needed: nothing reads an object without its stub, and a node that has lost its stubs copies the shard from a leader. So no change of keys, restore or lost file can strand an object that was readable before.

v0.7.0 cannot read these, so they begin with format 7. An older object is then fetched and uploaded again, just as when its replica's role changes.

The first attempt took a whole object for missing once one record had failed. Now only the reads of that record fail.

**Cost.** Objects grow by 0.4%, and a read fetches up to 8 KiB more. After `finish-upgrade`, every object is downloaded and uploaded once. That waits while a disk lacks room for eight such files, as any fetch does. At first nothing reported that wait. Now status names each node that has a stub without a key (`TestStatusWarnsOfWhatABucketGivesAway`, `storage/older_bucket_waits_for_its_marker.py`). A damaged byte fails the reads of 4 KiB of entries, and not of one. A copy of given-up data loses the rest of that object, as it did before if the entry was in use.

**Tests.** `TestObjectsOfHistoryAreEncrypted`, `TestObjectsFromBeforeAnUpgradeAreReadAndThenEncrypted` and `TestAChangedByteOfAnObjectCostsOnlyItsNeighbours` in `internal/storage/store`, and `storage/history_is_encrypted_after_an_upgrade.py`. The tests of erasure searched objects for plain text. They now decrypt them with the stubs' keys, and fail on any that they cannot.
