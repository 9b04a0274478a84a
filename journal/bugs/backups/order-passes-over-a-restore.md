# An order gave up a backup that had just been restored

Found by a model, testing the operator's tools.

## How it showed

A backup was restored after its nodes had been replaced, and one later node was overlooked. The restored replicas heard that they had been replaced, and [retired with their data](gateway-erases-a-restore.md). The later members, which were empty, asked for `declare-lost` or `start-empty`, as the manual's step 6 leads one to expect. Both were taken, and status became healthy with none of 200 balances, or with the later history in place of the backup's. The backup's data was only set aside.

## Cause

A recovery hears only from a cell's members, so it offered to go on without data that running nodes had. The retired replicas' own advice was to delete each `directory` file. But the later members are also in the checkpoints of any restored replica that is still one of them, and so is the later data if the overlooked node had it.

## Fix

A retired replica already asks the members four times a second whether it may erase its data. They now note who asks (`cell/keepers.go`). While any does, their cell neither offers nor takes an order to go on without its members' folders, and status says to begin the restore again. The manual says to keep the backup until the end.

Letting a recovery adopt a retired replica's data was turned down. It would join two histories on the word of a node that has left, to save the operator one more copy.

## Cost

If a replaced node returns just when its successors' folders are gone for good, it must be stopped before the order is taken. Status says so. A default seed of the simulation met that, as its operator did not read that far, and now does as it says. The product cannot spare it the step: that replica had heard of its successors while its cell was in doubt, just as a restored one does.

At first only the retired replica's own region refused. That is enough for `declare-lost`, which each waiting region must take, but one region's `start-empty` does for all. So a recovery's reports now name such replicas, in one more field of format 5.

## Tests

The simulation's `TestNoOrderPassesOverARestoredReplicaThatHasRetired` and `TestNoRegionStartsEmptyWhileAnotherHasARetiredReplica`, and `operator/restore_beside_a_later_node.py`.
