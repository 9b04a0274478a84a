# A node that returns to a former bucket takes itself for a clone

**Found by** a model, testing the bucket for history. It is open. v0.7.0 makes no claims, and so does not have it.

**How it shows.** A node is given one bucket, then another, and then the first again, with a reboot each time. It logs that a copy has used its folder, and lists its own old claim in `given-up-objects`. It deletes nothing there, so purges stay due, until an operator deletes that claim. Nothing is lost, and status names the file.

**Cause.** The data folder keeps only the stamps of [claims](cloned-machines-deleted-the-real-history.md) in its present bucket (`Tier.Renew`). In the second bucket it forgets the one that it left in the first.

**What failed.** We had each stamp name its bucket, and the folder keep those of other buckets. That ended the false alarm, and passed the earlier tests of clones. But a clone that is given the former bucket is the same in every bit as the node that returns. It took the old claim over, and so became the senior claimant. When the original returned too, uploaded and stopped, the clone deleted its objects: all 2,000 keys in the test.

Deleting the old claim as the node leaves would let the same clone in. The node cannot know which of the two it is, so it goes on refusing to delete.

**Tests.** `TestANodeThatReturnsToAFormerBucketTakesItselfForNoClone` and `storage/return_to_a_former_bucket_passes_for_a_clone.py` are expected to fail. `TestACloneInAFormerBucketDeletesNothingOfAnOriginalThatReturns` fails with the attempt above.
