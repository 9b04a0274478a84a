# A running gateway made restored nodes erase their backup

Found by a model, testing the operator's tools.

## How it showed

Every folder was restored from a backup that was older than a replacement of the nodes, while a gateway kept running. All six restored nodes erased their replicas, and status offered `start-empty`.

## Cause

There were two. Nodes took the gateway's later record of the directory. And a replica erased itself on anyone's word of later members, although those had nothing.

## Fix

- A gateway passes on no record, and no members with its leads (`directory/gateway.go`). If for 3 s every node has an earlier record than its own, it takes theirs.
- Word of later members still retires a replica, but it keeps its data (`group/retire.go`). It erases that once it has applied its own removal, or has heard from a leader of the new members that is not in doubt. Status names it until then. That covers a node whose `directory` file was left out of a restore.

Silencing the gateway altogether was turned down: after all nodes have restarted, its leads have the highest serials, and only a leader that hears them can outbid them.

## Cost

A node that has left a cell keeps that data, and is not ready, while the cell has no leader. If the new members go on without the data, after `start-empty`, it is erased and not set aside.

## Tests

`TestAGatewayThatOutlivesARestoreTeachesNodesNothing` in `directory`, and the simulation's `TestALaterDirectoryErasesNoRestoredReplica`.
