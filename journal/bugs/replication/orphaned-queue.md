# Drafts overwrote confirmed writes after dear calls ran out of time

**Found by** a model, testing requests on real processes. With no fault, up to 224 of 560 confirmed `INCR`s were lost, and one counter value was confirmed twice.

**Cause.** A tick, or declining the cell's calls, could empty a partition's queue of parked tasks, which stayed in the map until a later turn. `take` skipped the map when no task was parked, and put a new queue in the old one's place. The old one then deleted the new one's entry. Later writes did not find the orphan, ran past its draft, and the draft was committed over them.

**Fix.** There is no count of parked tasks any more, and no empty queue: whatever takes a queue off the waiting list ends in `requeue`, which gives it a turn or removes it. That covers expiry and declining, whatever the queue waited for: time, a load, room or rest.

This was the second loss through a stale draft, so a draft no longer rests on the parking. The sequencer keeps each partition's current draft apart from the queues, every commit voids it, and a task whose draft is void starts again.

**Cost.** A lookup and a deletion in maps that are nearly always empty.

**Tests.** `TestPartitionStaysInOrderAfterItsQueueWasEmptied` and `TestCommitVoidsADraftThatItHasOvertaken`, in `internal/core/sequencer`. Each fails without its half.

## Why seeds never drew it

The simulated clock stood still within a turn, and dear work never waited. Now in every seventh seed time passes between two readings of the clock, and *rushes* of dear writes run out of time together. Of the 42 such seeds up to 300:

| Build | Seeds that lose a confirmed write |
|---|--:|
| Both halves taken out | 11; the first is seed 28 |
| Only the parking as it was | 0, and 21 drafts are voided |
| Both in | 0, nor in 200 |

Two earlier forms of the rush found nothing. In the first, work that got no turn came back at once, so queues expired one by one rather than at a tick. In the second, all writes had the same time left. An orphan is woken only by its timer, so its draft is committed only if a write behind it is due first.
