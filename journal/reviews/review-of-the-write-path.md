# A review of the write path

Four changes were read, and then attacked with scripts, by someone who wrote none of them: [early shipping](../decisions/early-shipping.md), [the threads](../decisions/threads.md), [returns](../decisions/returns.md) and [patches](../decisions/patches.md). Four faults were found and cured. Two gave a wrong answer. None lost a write.

## Floors trusted the wrong members

A write that bypasses its region's cell is confirmed once that cell's leader has raised its floors. That is sound only if no other replica serves the region. Former members on empty disks can form the cell a second time, and there were two ways to ask the wrong one.

| Who answered | Why it thought that it might | Cure |
|---|---|---|
| Former members, still in doubt | Some region answered their beacons. But a region that is cut off has not heard of the move, and the real members need only the others. | A cell in doubt answers once its recovery is through both rounds. All regions then ignore any rival, which has had time to stop serving. |
| The real members, after former ones had recovered in their place | They had a lease, and had forgotten nothing. | Members answer only once the directory has recorded them, since no rival can recover after that. |

In both, a pool missed its own write. Otherwise the write is held for 1.24 s, as it always was, so the price is that hold while a cell that is moving is also returning.

Asking that the leader be in touch with *all* regions was considered. But new leaders abroad do not know whom their predecessors heard, and one that is in touch now may not be in 200 ms. Recovery already has the argument, so the floor borrows it.

Both were found by reading a comment, "no region answers members that have been replaced", beside a script whose point is that they may. Seeds do not come near: `rivals_test.go` needs five cuts.

## A patch outlived its collection

A real cluster of twelve nodes with 64 MiB each took 65,000 changes to carts, sorted sets, lists and long strings in two minutes, amid restarts, empty disks and spoiled tables. Every answer was right. But four replicas ended with digests of their own, at equal positions. A dump showed 31 records too many, all of them pages of large values, which is what gets patched.

A dropped prefix is only ever applied to its own memtable and the older layers, as no later write names it. Healing broke that. After a restart, a follower has an overlay and then the drop in a frozen memtable. The preload reads the old value, and healing put the whole one in the *next* memtable. Now only an overlay in the active memtable is healed.

Reading around it found a second. A checkpoint commits, and only then lets go of its memtable. A snapshot between the two had the overlay, but no base for it, as the drop had removed that. It took a sound replica for damaged, and would have failed a copy from it. Overlays of dropped members are now left unresolved.

The simulation could see neither, since its values are strings, and it never preloads beside a checkpoint. Nor would it have failed on a patch that does not fit: the replica calls that damage, and is mended. It now does.

**Left open, and [fixed later](../bugs/storage/deleted-hash-passes-for-damage.md).** Pebble may delete a table that a range deletion wholly covers, ahead of the tables above it. If that held a patched member's value, and an older one lies deeper still, a merge that lacks the deletion would find that the patch does not fit. That takes a collection larger than a table, on three levels, and costs a needless rebuild. Pebble can be told not to, but only by an option that it keeps for its own tests.

## What held

| Tried | Runs |
|---|---|
| A deposed home leader's frames, one of them for a traveller, repeated at every leader abroad: beside loads, merges, presuming, a vouch and takeovers. A partner's leader paused while its cell forms again. | 155. One ended in the documented wait for a sound copy, as the script then had no operator. |
| A pool's writes read back at once on every node, while the returning leader is killed, paused, suspended, slowed or unheard, or has its clock set | 84 |
| Every shard's run on a helper, with absences of up to 60 ms, and three patches in every write | 500 seeds |
| The real cluster above, after the cure | Equal digests |
| That, and `verify` for 150 s, built to detect races | No race |

That `verify` failed on time alone: 86 replies came later than 1.8 s, from a build that is several times slower, on a host with three tasks for each core.

The pool's script fails in five of its seven cases if floors are not raised. The repeated frames do *not* notice the loss of the fence in `State.accept`, so the one script that was written for it is still all that guards it. Nor do they notice a partner that confirms without its lease. The lineage on the home's note seems to make that check redundant.

Repeating a dead leader's beacons for ever puts off a takeover for ever, as each is granted a lease. No network does that.

A takeover over links of 20 kB/s, with an entry of 240 KiB to adopt, still stalls for over 30 s on one seed in 40. It was not looked into.

## The fine print

It said that a disk "whose cell forms again" between the partner's commit and the home's does not hold the write. That excused the disks that go on, and then confirm it. The model and the simulation excuse only those that are left behind, and the page now says so.
