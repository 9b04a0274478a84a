# Drafts overwrote confirmed writes after dear calls ran out of time

**Found by** a model, testing requests on real processes. With no fault, up to 224 of 560 confirmed `INCR`s were lost, and one counter value was confirmed twice.

**Cause.** A tick, or declining the cell's calls, could empty a partition's queue of parked tasks, which stayed in the map until a later turn. `take` skipped the map when no task was parked, and put a new queue in the old one's place. The old one then deleted the new one's entry. Later writes did not find the orphan, ran past its draft, and the draft was committed over them.

**Fix.** There is no count of parked tasks any more, and no empty queue: whatever takes a queue off the waiting list ends in `requeue`, which gives it a turn or removes it. That covers expiry and declining, whatever the queue waited for: time, a load, room or rest.

This was the second loss through a stale draft, so a draft no longer rests on the parking. The sequencer keeps each partition's current draft apart from the queues, every commit voids it, and a task whose draft is void starts again.

**Cost.** A lookup and a deletion in maps that are nearly always empty.

**Tests.** `TestPartitionStaysInOrderAfterItsQueueWasEmptied` and `TestCommitVoidsADraftThatItHasOvertaken`, in `internal/core/sequencer`. Each fails without its half.
