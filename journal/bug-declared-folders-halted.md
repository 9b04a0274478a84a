# Folders that were declared lost halted their region

Found by a model, testing `declare-lost` on real clusters.

## How it showed

Two regions' folders were declared lost, and the cluster went on. One region's were then put back together. It stopped with `final entries conflict`, where the manual says that it sets its data aside. At first the sound regions stopped instead.

## Cause

Only a silent region's loss was counted. Declaring each of a cell's members left the count as it was, so their old folders formed a cell that the others heeded.

## Fix

A recovery that ends with every member declared counts a loss of its own region (`recoveredLineage`, in `lane/orders.go`). The other regions learn it from beacons, and the old folders then go the way of any region that was declared lost.

## Cost and limits

None in time or format. If only two members were declared, and return while the third is down, the region still halts with its data as it is. Counting that as a loss could empty the third, which may hold confirmed writes.

## Test

`TestACellsDeclaredFoldersReturnTogetherAndAreSetAside`.

## What failed

On paper: having the others record the loss in the second round makes the recovering cell empty itself. Setting data aside at any conflict would do so after `start-empty` too, where the old history may be the one to keep.
