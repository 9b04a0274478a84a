# A move to a tight disk never ended, and held up the rest

**Found by** a model, acting out reports from other systems. A node died beside three whose disks had no room for its replicas. Two nodes with room were added, and got nothing: six of eight cells stayed at two replicas.

**Cause.** The planner knew only which nodes were down. It redirected a move if its new member was drained or lost, and otherwise counted the cell's leader as sending and the new member as receiving for ever. No lead was spread meanwhile either.

**The kind.** A move cannot finish if the new member is tight, is full, has a disk that hangs, finds that the copy does not fit, or is cut off from the leader alone. It also cannot while its own cell is in trouble.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| A time limit at the planner | A copy of 20 GB takes minutes, and looks the same from there. |
| Each node lists its room in the record, or gossips it | It covers only full disks, and needs format 6, so it would do nothing during an upgrade. |
| The leader drops a silent learner, and the planner infers why | It changes when Raft's members change, for the sake of a hint. |
| **The new member or the leader withdraws the move in the record** | The planner learns of a tight disk only by trying it, which takes about a second. |

Any node may already amend the record, and putting the old member back is what undoing a drain does. Every process sees that change, and avoids the node for a minute. So nothing is added to any format. A leader of this release withdraws a move to a node of v0.6.0 after 10 s of silence. A planner of v0.6.0 tries the same node again, as it always has, and the move is withdrawn once a minute.

A replica that must move and has nowhere else to go is sent to an avoided node all the same. It then starts as soon as room is made, and is redirected as soon as a node is added. In the script, every cell had three replicas 2.6 to 3.0 s after that, in three runs.

A cell's own trouble is no node's fault, and nobody withdraws that move. Instead a move stops counting against the limit of one copy a node once it has lasted a minute. A second extra one takes four more minutes, and a third nine, so that copies which are only slow do not pile up.

**A mistake.** The leader first went by when it had last heard the learner. That time stands still for a member that is being sent a copy, so every copy of over 10 s would have been withdrawn. `TestASlowMoveIsNotWithdrawn` caught it.

## Zones

A rebuild prefers a node with room to a node in the missing zone: three replicas in two zones survive more than two replicas do. The planner moves them apart again once it can. Until then status used to say healthy, while the manual says that a zone's nodes may be restarted together. It is now unhealthy while any cell is in fewer zones than its region has, or was founded with. A region that never had three zones cannot do better, so it stays healthy, with a line that says so. Calling it unhealthy for ever would stop every script that waits for status.

**Tests.** `placement_test.go` in `sim`, `stalls_test.go` in `directory`, `TestHealthyMeansAsManyZonesAsTheRegionHas`, and `operator/rebuild_ignores_new_nodes.py`.
