# A restore left ten bytes of heap for each key

**Found** by [restoring 0.5 and 5 GB](../../decisions/work-on-the-nodes.md#a-restores-memory) into nodes with 64 MiB of `memory`. The followers' live heap grew from 57 MB to 152, of which 82 were allocated in `slot.file`.

**The cause.** Each slot lists what it has been told to write since the last checkpoint, and keeps the list's room for the next, unless that is four times what was used. No budget counts that room. Ordinary writes go to all slots alike, so each list is short. A restore goes slot by slot, so each list grew to hold all of its slot's keys, and stayed so until the slot's next checkpoints. The hint for loading ahead pointed into the list, and so kept even one that had been dropped.

**A wrong guess** was that the caches were only filling.

**The fix.** If a slot has had no write by the time its checkpoint is saved, it keeps room for at most 128 entries in each list, and clears the hint. The live heap is then 49 MB after 5 GB, and the followers' peak 277 MiB in place of 374, in one run each.

**The cost.** A slot with over 128 writes in a checkpoint, and none while that is saved, grows its lists again. That was not timed.

**Test.** `TestASlotThatIsNoLongerWrittenKeepsNoLongList`.
