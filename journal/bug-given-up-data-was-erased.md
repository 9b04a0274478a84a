# Folders that came back after an order were erased

Found by a model, testing the operator's tools.

## How it showed

Volumes were missing, and the operator gave `start-empty`, as status offered. When they were found and put back, 200 of 200 writes were destroyed. Some nodes exited at every start instead, with all their shards.

## Cause

A rebuild, or a region's declared loss, replaced a replica's data without asking whether anyone else had it. And a conflict between final entries was a failure of the node.

## Fix

Before either, a replica checks that what follows has all its final entries. If not, it writes its data out as a store of its own, ahead of the checkpoint that gives it up (`cell/rival.go`, `store/aside.go`). Status names the folder. A conflict halts just that replica, which keeps its data in place.

It costs room and time for one more copy of the shard, on each replica that returns. A halted replica holds on to its part of the log, as any without a leader does.

## Tests

`rival_test.go` in the simulation, and `TestDataThatReturnsAfterAnOrderIsSetAside`, which also follows the manual's steps for reading it.

## What was not done

- Stopping the replica in both cases needs no copy, but a region that was declared lost would then need an operator to come back.
- Keeping every tail that is replaced would leave folders behind after ordinary failovers. So a write counts only if this replica knew it to be final.

## Open

Each has a test that is expected to fail.

- A confirmed write that a returning replica did not know to be final is not set aside: `TestAConfirmedWriteInATailIsSetAside`.
- `declare-lost` is taken for a node that runs on a frozen disk: `TestANodeThatRunsCannotBeDeclaredLost`.
