# Pruning stuck where deleting a missing object gives 404

**Found by** a model that read other projects' reports about Google Cloud Storage, with `test/faults/backup/pruning_sticks_on_google.py`. That uses a mock. No real bucket of Google's was tried.

**The problem.** One unfinished copy stopped a shard's pruning for good, so erased users stayed in the bucket. `backup prune` failed three times of three, and nodes only logged a warning.

**The cause.** A generation's object `copy` is deleted first, and an unfinished one has none. Amazon answers that with 204, and Google with `NoSuchKey`, which the S3 adapter returned as an error, against the contract of `Bucket`.

**The fix.** The adapter takes `NoSuchKey` for success. Every deletion goes through it, so that also cures expired holds, the sweep of a history bucket, and a deletion that is repeated after its reply was lost. A missing bucket and a proxy's 404 are still errors, or pruning would report objects as gone that are still there.

**Test.** `TestDeletingAMissingObjectSucceeds`.
