# The last copy of a write was in an outranked tail

**Found by** the simulation, as seed 662955. A model traced it, and showed it on real processes.

A leader logs another region's write alone, and goes down. The next leader overwrites that place, logs the write again further on, and it is confirmed. Every other disk is then lost or old. The first leader's never fails, and by itself is enough to keep the write. Yet a better log destroyed it, by two routes.

## A copy from too early

The better log had the write. But its leader gave a copy from where the two logs part, taking that for all that the member could lose. A leader now applies all of its established log before it rebuilds a member whose end it lacks.

## A better log without the write

That log was an old disk's, from between the election and the write. Raft overwrote the tail. No ranking of logs helps, as each may have a write that the other lacks.

A replica now keeps what its log gives up, as *remnants*, until its cell is out of doubt. The leader of a generation that has to recover asks each voter for those, and for its whole log if it lacks the end of that. It *grafts* the batches that raise a lane onto its own log. Until then that voter counts as absent, so no other cell in doubt relies on this one.

A graft is safe for the same reason as an adoption. The member alone could have founded the cell with those entries, the cell acknowledges none of them, and a higher log replaces them.

| Option | Verdict |
|---|---|
| Keep the member stale until the leader has its entries | The leader may need that member in order to commit them. |
| Save the surplus in the member's checkpoint | Needs a rebuild, or a checkpoint before each overwrite. |
| **Let Raft overwrite, and keep the index** | The entries are still on the disk, and a replay meets them again. Nothing is written. |

**Cost.** A recovery waits for such a member's remnants to be read, up to 256 MiB for each run of them. Their segments stay until the cell has recovered.

**Tests.** `TestCopyHasAWriteThatWasLoggedAgain`, `TestRecoveryAdoptsAWriteFromAnOutrankedTail`. The model `rejoining` has the first rule. It has no lanes, so grafts are left to the simulation.

**Left.** A cell that is not in doubt asks no member. So a tail is not found on a member that is away from a sound cell, if all four disks that confirmed its write are in two other regions, and lost. Those two regions then wait for an order in any case, unless their disks are old and nothing shows it. That now takes [snapshots that come back with their notes](../folders/snapshots-from-the-latest-run.md#what-is-left). To wait for the member would stop every recovery of two regions while any third region has a node down, and would still lose each write that has no fifth copy.
