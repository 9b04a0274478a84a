# Epochs and orders: what an old disk can bring back

## The problem

v0.3.0 promised that a confirmed write is served or awaited while any member's disk holds it. Its own model showed two ways to break that, and scripts found a third, and a stall that was behind six failing seeds. They have one cause. A fact can leave every disk, the cluster can go on without it, and an old disk can then bring it back.

| Script | What comes back |
|---|---|
| `TestForgottenEpochReturns` | A takeover that both its regions had forgotten. Its log outranks the writes that the former owner has confirmed since. |
| `TestOrderThatNoRegionHasHeardOf` | A member whose log has an order, and so outranks a generation that has confirmed writes. |
| `TestOldDiskBringsBackADeclarationOfARegion` | A `declare-lost` from long ago, which erases a region that holds a write. |
| `TestNodeDeclaredLostWhileNoRegionAnswers` | A declaration whose generation is below one that every region knows. The node is left out for ever. |

## What no protocol can keep

Read literally, the promise cannot be met. X logs a write. Z takes the lane over, and logs an entry at a higher epoch. Y takes it over in turn, adopts X's write, and confirms it with its opening entry. If Y is then emptied, and X is put back to before that opening, the disks are just as they would be had Z's entry been confirmed instead. One of the two runs must lose. `TestAnAdoptedWriteIsHeldOnlyWithItsOpening` has the model show both.

So the promise became [a fault model](../../docs/contributing/details/promises.md#the-fault-model), in which an adopted write is held only along with its opening.

## Epochs leap

| Option | Verdict |
|---|---|
| Seal one higher than any reported epoch | The forgotten epoch may be higher still. It loses in the model. |
| Prefer final entries to higher epochs | A confirmed write need not be known as final on the disk that is left. It loses too. |
| Take epochs from the date | A write's safety would depend on a clock. Not built. |
| **Seal every lane 4,096 takeovers higher** | Only when another cell is in doubt too, or a region is given up: otherwise no epoch can have left every disk. It costs each lane one takeover, at a time when the cluster was down anyway. |

From format 7, a leap also [adds to the epoch's high bits](../bugs/replication/epochs-beyond-a-leap.md), which no takeovers reach.

### When they run out

Epochs had 32 bits, which is 131,000 leaps. That looks like plenty for power cuts, but a recovery leaps at each attempt, so two regions that crash every 3 s as they recover would get there in under five days. The epoch would then wrap, and fence nobody.

| Option | Verdict |
|---|---|
| Stop at the limit | Safe, and the shard never serves again. |
| Leap once for each leader | It slows the loop above, and needs a new argument about rival members. |
| **64 bits** | Epochs are stored and sent as varints, and a point was padded to 24 bytes already, so it costs nothing and changes no format. |

`HS.HOME` shows a partition's moves above 32 bits of its lane's epoch, and clients compare those numbers across an upgrade. That share therefore stops growing at 32 bits, and never falls.

### A leap that a region has missed

A leap is sealed at home first, and may never reach a region that goes dark between the rounds. While the leaper stays in doubt that is harmless, since any takeover needs all the others, the dark one included. But a `vouch` ends the doubt. Takeovers then build on the leap unseen, and the next leap from the dark region's epoch only draws level with them.

A larger leap does not help, since the unseen one is as large. A third round that announces the leap would, at a round trip's cost and with a new stored field. Instead the cell records that it is in doubt before it leaps, and so refuses a `vouch`. The price is a first round done twice after a power cut. If a region dies in just that moment, the shards concerned need it back, or a `declare-lost`, which with true disks loses nothing.

## Orders are never stored

A stored order needs a rule for when it lapses, and an old disk cannot know whether it has. v0.3.0 had two records, a list of disowned members in each welcome, and a search of the other regions' reports for an excuse. `TestAStoredDeclarationLosesWritesAndStalls` keeps that design in the model.

Now an order lives in the leader's memory, and what comes of it lasts only once another region has recorded it.

- A declared node counts as present and empty. Only the recovery's end outranks its log.
- A declared region is ignored, the others commit its loss in the second round, and the cell that took the order commits it last. So the last other region cannot be declared lost.
- A `vouch` waits for any one region to record the cell's generation.

The cost is that a new leader must be told again. Status asks for that.

## A slow fetch

A recovery gave up on its source after 3 s without an entry, and a takeover after 1 s. A large entry on a slow link never came in time, and the answer to an attempt that had been given up was dropped. The fuzzer's takeovers started again for ever in 12 seeds of 29,907.

| Option | Verdict |
|---|---|
| Take late answers | Right for final entries, which need no authority, and done. The rest are only as good as the attempt that asked. |
| Count entries that are not final as progress, and go on from the last attempt | Done too. It mends a long tail, but not one slow entry: `TestTakeoverWaitsForASlowEntryThatIsNotFinal` still failed. |
| Double the timeouts | Each attempt sends the entry again, and the repeats queue on the link that is too slow for one. |
| Send entries in pieces | Every layer would have to hold half an entry. |
| **Ask for an empty batch** | It queues behind the real one, so it arrives first only if that was lost. No rate is assumed, and the source needs no new message. |

That script also showed the new owner sending the entry straight back to where it had come from, so a tenure now starts each stream at what the other cell has.

## A conflict that came as a copy

A cell compared another's final entries with its own only at positions that both logs still had. If the other history was longer and its log had moved on, the cell loaded a copy, and its own final entries were gone without a word. It takes a false `vouch` or the like to get there, but the folder that was overwritten is the one that an operator would want. A copy's summary has the start of every tenure, so the cell now compares that before it switches: `TestRegionStopsRatherThanOverwriteAFinalEntry`.
