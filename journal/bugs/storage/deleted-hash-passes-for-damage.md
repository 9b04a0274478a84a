# A deleted hash passed for damage

**Found** by a model, testing the store on real processes, with no fault.

**How it showed.** Hashes of 24 MB were filled, changed a little and deleted. Within minutes a sound follower reported a change that did not fit its value, and copied its shard.

**Cause.** A `DEL` arrived while a merge carried patches down a level without it. Pebble then deleted a table of the last level, which the drop covered, with no regard for the level in between. The next merge found patches without their values.

**Fix.** Pebble's compactions that only delete tables are off. A drop then goes down level by level, and removes patches before their values.

**Cost.** The room of a large collection returns with a merge, and no longer at once.

**Test.** `TestTheTablesOfADroppedCollectionGoOnlyByAMerge`.
