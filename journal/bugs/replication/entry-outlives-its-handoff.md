# An entry outlived its handoff, and a new leader waited for one

**Found by** two models, testing replication and links on real processes. After two regions were emptied, a lane had no owner. Once another lane had grown, an old entry overwrote 95 of 300 newer writes, and regions differed for good. With no fault but a SIGTERM beside another user's move, a connection missed its own write.

**Cause.** An entry named the handoff that it follows by a bare position, and a cell kept it without that handoff. A recovery adopts each lane's best log by itself, so it kept the orphan, which then took any entry at that position for its handoff. Also, a leader could know a handoff to be final only in memory. It then applied and confirmed what its successor could not.

**Fix.** One rule, in `lane/handoff.go`: an entry names a point, a cell accepts it only once it holds that point, and accepting it makes that point final there. The name carries the owner's promise too, or a leader and its followers could come to accept different batches. A batch waits for its handoffs in a lobby, and leaves it in parts, since two lanes may follow each other in turn. [Entries of format 4](old-entry-outlives-its-handoff.md) need another rule.

As a second check, an entry lists the moved partitions that it writes for, with their counts of moves. A replica whose header says otherwise stops before it applies anything.

**Other bare positions.** A leader's floor outlived the loss of its entries, and blocked a lane's reads. It now lapses once the lane is fresh as of a later time. A router's floor lapses with time. A forwarder's positions end with the opening of the next tenure. What is spread has been applied in the cell that records it. A session's token [names its tenures](token-outlives-its-writes.md).

**Rejected.** Cutting each lane before its first orphan, in a recovery. That gives up other users' confirmed writes, which a sound disk holds.

**Cost.** A region that is behind in one lane confirms nothing in another beyond a move between them, so the next nearest does, and [nothing moves unless there is one](move-stops-the-new-home.md). A handoff is therefore sent at once to the new home's partner too. Each write for a moved partition carries its name once more, and costs each replica a lookup in memory.

**Tests.** `lane/handoff_test.go`, `cell/floors_test.go`, `sequencer/order_test.go`, and the model `following`. Seeds never lost a confirmed write's last holder, so they could not meet this. Every 37th now empties two regions amid moves. With the rule and its second check taken out, 3 of 24 such seeds lost confirmed writes or met a patch that did not fit.
