# Silent holders: serve a confirmed write, or wait

## Problem

Scripts written against 84b0eaa lost a confirmed write in five ways, although 140,000 seeds had passed. The seeds never combined a lost disk with another fault, and the design was only ever argued for one loss at a time.

| Script | Cause |
|---|---|
| `LoadedCopyIsOlderThanAFormerLeader` | A leader applies ahead of its followers. The next one asked for a copy that was good enough for itself. |
| `StillbornGenerationErasesCommittedEntries` | Logs were ranked by their terms, and one empty entry of a generation that never served has a high one. |
| `ReformedGenerationLosesToTheOldOne` | Members that had just learnt that they might have forgotten adopted any higher term, and voted in it. |
| `TwoCellsInDoubtVouchForEachOther`, `OneEmptyDiskInEachOfTwoCells` | A cell that formed without a member testified as if it had heard all three. |
| `DarkShortcut` | A timer stood in for evidence. |

The first is about copying. The other four have one root: a new generation was a mere jump in the term, so it took effect, and outranked everything, before anyone knew whether it lacked something. The aim became one rule: while a current member's disk holds a confirmed write, the cluster serves it or waits.

All of this was decided by argument and then by [the model](../../docs/contributing/model.md) and the simulation. None of it is on the path of a request, except for 21 more bytes in a letter and 14 in a batch.

## A generation must be revocable

| Option | Verdict |
|---|---|
| Store terms, and keep a flag on members that re-formed until they see a recovery | This 67-line sketch passes three scripts. It lets a member vote in a generation in which it may have voted before, and does nothing for a silent holder. |
| Never form without all three members | Safe and short. But one dead node and one reboot would then stop the cell until an operator came, although the other regions hold everything. |
| Ask the other regions before forming | They can be lost between the answer and the end of the recovery, by when the third log has been overwritten. |
| Have the returning member testify like a region | Its tail is not committed, so it would have to apply it on trial. That is a second recovery protocol. |
| **Form without it, but provisionally** | The absent log is neither outranked nor touched until the generation is established. If it returns first, all three form again. |

Only the founders enter a provisional generation, each on a formation that names its present life and its last entry. So nobody can have forgotten a vote in it, and terms still need not be stored.

Giving up a generation that has been applied means a rebuild. After a power cut everywhere with staggered boots, that would have hit every cell whose former leader came last: two copies of 20 GB each. So a cell that only waits writes nothing but Raft's empty entries, no checkpoint covers those, and they are dropped in place. `TestPowerCutWithLateNodesCostsNoRebuild` holds it to that.

## Evidence in place of the timer

A disk cannot show that it is not old, since the proof would be restored with it. Shared memory outlives a process and is never part of a disk's image. A mark there costs five stores and a checksum after each sync, and no system call.

A reboot loses it, and a cell with two rebooted members must then hear from every region. That is the price: v0.2.0 went on after 3 s, and was wrong when the disks were old. An operator can say what the timer assumed.

## What the model found in the new rules

I was wrong six times, each in a rule that I had argued to be safe. The first four were found while the code was being written.

| Guess | Why it was wrong | Rule now |
|---|---|---|
| Established generations rise in real time, so logs can be ranked by them. | Two unbroken members establish one without telling any region. If they then lose their disks, they recover in a lower one. | Rank by *root* first: the generation of the last recovery, which every region records. Regions admit roots, not generations. |
| A mark need only cover established entries. | An old disk then forgets a generation, and picks a lower one. | It holds the term and the last entry, which the log must contain. |
| A founder that answered counts. | It may commit more before the formation arrives, and refuse it. The other two would go on as intact without that write. | It counts once the leader has heard it in the generation. |
| Refusing a superseded cell's letters fences it. | It still takes others' batches, and answers its own callers from them. | A letter also says what its sender knows of the addressee. |
| An order can be appended as a root at once. | An uncommitted root outranks what the other two confirm later. | A member with provisional records is no longer unbroken, and the order is committed as such a record first. |
| So let a vouch inherit the root. | After a reboot it can be below an intact generation that never committed. | It is a root, in the same two steps. |

For the first I also weighed a counter that leaps at each recovery, the wall clock in the generation, and telling a region before establishing. The first two only make the hole less likely. The third puts a trip between regions into every double restart, and cells that all restart together would have to record it for each other in tails that they may give up.

The simulation found two stalls at once. Two members formed on the first answer that they got, and each pair then took the third from the other, for ever. A formation without a member now waits 100 ms at least, and must better any that is alive. And a member with a frozen disk could hold the best log, and never lead.

## The term in a lane's points

A point is now an epoch, a Raft term and a position. A write that a leader never committed then differs from the opening that took its place, and ranks below it. That removed the comparison of stray writes and its four special cases, one of which made a recovering cell wait for another. Their tests stayed, and pass. The position of the tenure's opening would have been a smaller number, but old checkpoints know only the last one, so regions could not have agreed on it for old entries.

## A former leader and an older copy

| Option | Verdict |
|---|---|
| Ask for a copy that covers the cell's whole log | Its tail may not become final for as long as a split lasts. |
| The replica that is ahead discards itself | It then counts as having lost its disk, at a moment when the cell is already behind. |
| **The record that ends the load carries the leader's entries after the copy** | The replica goes back, and is then like any follower. |

## Reports are not simultaneous

One seed in about 300,000 had a cell recover without a write that a third region held. That region had given its second-round report before the write reached it. The write's holder passed it on, was put back to an old disk, and only then reported. Each report was true when it was made.

An age limit on reports would only narrow that. Each report now names its cell's generation, and a recovery starts again if one differs between the rounds. The model showed that the count of losses must be compared too, since a cell can be emptied within a generation. So all second-round reports are later than anything that a witness has forgotten.

## What was left

v0.3.0 stored an operator's orders, and no region knew of one until the cell's next beacon. A member could return with such an order and outrank a newer log, or be left out for ever. [Epochs and orders](epochs-and-orders.md) has the cure.
