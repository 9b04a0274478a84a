# A resumed restore read another state

**The problem.** A whole restore notes how many of a shard's partitions are done, and a later run skips so many. That needs both runs to read the very same data, and a date does not ensure it while the old cluster's backup still follows. A write that was under way at the date is dated before it, and reaches the log later. If it empties a partition, the count skips one that was never restored. With `--at end` the shard began again from a later state, on top of the earlier one: deleted keys stayed, and a collection got pages of both.

It was found by reading. `TestAReadingStaysAsItWasWhileTheLogGrows` has such a late write.

**The fix.** Before its first write to a shard, a run notes the generation and the cursor that it reads up to, and every later run reads exactly that. Noting the last partition's name instead of a count would have ended the skipping, and not the mixing.

**Found beside it.**

- The check for an empty cluster came before the verification, which can take hours. It is now made again after it.
- One generation with an unreadable head stopped `backup list`, `verify` and all pruning of its shard for good, and so kept erased users in the bucket. It is now reported, and pruned once the next generation has every kept moment.
