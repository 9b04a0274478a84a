# Folders that came back after an order were erased

Found by a model, testing the operator's tools.

## How it showed

Volumes were missing, and the operator gave `start-empty`, as status offered. When they were found and put back, 200 of 200 writes were destroyed. Some nodes exited at every start instead, with all their shards.

## Cause

A rebuild, or a region's declared loss, replaced a replica's data without asking whether anyone else had it. And a conflict between final entries was a failure of the node.

## Fix

Before either, a replica checks that what follows has all its entries that may have been confirmed. If not, it writes its data out as a store of its own, ahead of the checkpoint that gives it up (`cell/rival.go`, `store/aside.go`). Status names the folder. A conflict halts just that replica, which keeps its data in place.

A replica learns that an entry is final later than its client may. So its whole log is applied first, and an entry that is not final counts if a leap of the epochs has passed over it, as every order leads to one. It is kept with the checkpoint's lanes, from which a recovery adopts it. A replica that has left its cell never sees what the cell has kept, so it sets its data aside if the cell has recovered without it.

The copy [used to end](../storage/damage-cut-short-what-was-set-aside.md) at the first damage, and at first all that lay beyond was erased: one flipped bit in a table cost every order. The shard's own files are now linked in beside it (`TestDamageCostsDataThatIsSetAsideOnlyWhatItTouches`). They lack what had not been saved.

The copy is begun only while the disk is above its reserve, which holds any one shard, and for one shard at a time. Until then the replica waits, and status says so.

`declare-lost` is refused for a silent member whose node still answers, as on a frozen disk.

It costs room and time for one more copy of the shard, on each replica that returns. A node that was down through a recovery, and was replaced, sets its data aside even if no order was given. A halted replica holds on to its part of the log, as any without a leader does.

## Tests

`rival_test.go` and `given_up_test.go` in the simulation, and `TestDataThatReturnsAfterAnOrderIsSetAside`, which also follows the manual's steps for reading it.

## What was not done

- Stopping the replica in both cases needs no copy, but a region that was declared lost would then need an operator to come back.
- Keeping every tail that is replaced would leave folders behind after ordinary failovers.
