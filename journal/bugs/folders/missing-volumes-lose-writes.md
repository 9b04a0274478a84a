# Volumes that were not mounted lost confirmed writes

Found by models, testing the operator's tools and recording histories.

## How it showed

One node was down for a second before a full stop, and only its volume was mounted at the next start. Status said healthy, and 300 of 300 confirmed writes were gone. The real folders were discarded as they came back, or stopped their nodes with `final entries conflict`. Once any node had been replaced, the same happened with every folder missing.

## Cause

A recovery took an empty folder as proof that its data was gone, and went on from whoever had most. The [earlier cure](../../reviews/review-of-copies-and-founding.md) covered only nodes that had seen every folder empty, and counted nodes that no longer existed.

## Fix

A write is on two members in each of two regions. So a recovery waits while two cells each have two members that have forgotten (`lane/amnesia.go`). A region that was declared lost counts as such a cell. The earlier cure is deleted.

| A member has forgotten if it | Which is known from |
|---|---|
| Started empty, or behind its mark | A note in its own log, until it has caught up with a cell that is not in doubt (`group/memory.go`) |
| Has a hole in its log | The note of that loss |
| Is on a folder that another has replaced | The other members, which sync the new folder's *stint* before it may join. If it came in through a recovery, the other regions. |

`declare-lost` ends the wait, once every such member is declared. Stopping at the first that brings the count below two would give up writes that the others' folders still have.

A shard that is being started empty has no entries until all cells but one have recovered. Until then a cell that has the first one's seal lacks nothing.

Marks are now tied to the founding. Those of a cluster that was founded by mistake made the real folders look old.

## Cost

- Two emptied regions, or two lost disks in each of two, need an order. So does a restore of old copies onto machines that have not rebooted.
- A new folder joins only once both other members have synced a note. If one's disk is frozen, the cell recovers from the other regions instead.
- About 50 bytes in the log for each replica, five times a second while the node writes. Format 5.

An old copy of the very folder that a node last served from still cannot be told from it after a reboot. That is a lost disk, as before.

## Tests

`folders_test.go` in the simulation, the model `forgetting`, and the rule `Amnesia` in the model `recovery`.

## What failed

- The other regions' record of a cell's generation looked like enough to show replaced folders. But they record it before the recovery ends, so two power cuts in a row would have needed an order.
- Recording a new folder through the cell's own log leaves out the member that lags, which is the one that has to know.
- Recording it at its first greeting makes a stand-in that only waited outrank the real folder.
- With a plain counter, the model had two folders take the same stint, after 16 steps. It now has random bits.
