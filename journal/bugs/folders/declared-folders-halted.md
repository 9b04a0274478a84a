# Folders that were declared lost halted their region

Found by a model, testing `declare-lost` on real clusters.

## How it showed

Two regions' folders were declared lost, and the cluster went on. One region's were then put back together. It stopped with `final entries conflict`, where the manual says that it sets its data aside. At first the sound regions stopped instead.

## Cause

Only a silent region's loss was counted. Declaring each of a cell's members left the count as it was, so their old folders formed a cell that the others heeded.

## Fix

A recovery that ends with every member declared counts a loss of its own region (`recoveredLineage`, in `lane/orders.go`). The other regions learn it from beacons, and the old folders then go the way of any region that was declared lost.

## Two folders are a quorum

A model, testing the operator's tools, then put back two declared folders while the third node was late or empty. They halted as before. If the conflict came with a copy, the halted replica also kept its node's room for copies, so other shards queued until that claim lapsed.

Counting two declarations as a loss could empty the third member, which may hold confirmed writes. Instead a cell's lineage names the last generation in which a recovery went on without its members' folders (`Lineage.Declared`). That fences nothing. It counts only where a replica would halt: a cell in doubt whose log is older than that generation, and conflicts with a cell that is not in doubt, sets its data aside and recovers from nothing (`lane/givenup.go`). If the other cell is in doubt too, it waits for that one. A late member's log is not touched meanwhile, as the generation is provisional.

Such a cell is emptied with no change in its count of losses. So another's recovery now also starts again if a cell's last recovery is earlier in the second round than in the first.

Another model put them back during a power-off. The sound cells were then in doubt too, and it was they that halted, on the old folders' final entries. A cell in doubt is now stopped by no other in doubt whose region has had such an order. If the conflict is real, it shows again once either has recovered (`TestCellInDoubtIsNotStoppedByFoldersThatWereDeclaredLost`, `operator/declared_folders_stop_rebooted_regions.py`).

## Cost and limits

A byte or more for each lineage in letters and records, in format 5. A conflict that shows only at the end of a copy costs that copy. A region that has yet to hear of the order, by beacon or in its own recovery, still halts the returning cell.

## Tests

`TestACellsDeclaredFoldersReturnTogetherAndAreSetAside`, `TestTwoDeclaredFoldersReturnWithoutTheThirdAndAreSetAside` and `operator/two_declared_folders_return.py`. The model has no conflicts of this kind, so only the simulation checks the second rule.

## What failed

On paper: having the others record the loss in the second round makes the recovering cell empty itself. Setting data aside at any conflict would do so after `start-empty` too, where the old history may be the one to keep.
