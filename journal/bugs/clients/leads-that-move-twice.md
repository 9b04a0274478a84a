# Unawaited writes changed places when a lead moved twice

**Found by** the [seeded test of routes](../../decisions/parts-of-a-connection.md), in its fourteenth seed. v0.8.0 has the same rules.

A Node.js client that is turned to a new primary may have earlier requests at the old one. So the new one waits for the others to drain. That went by who is the primary *now*, and missed two cases.

| The shard went | What happened | Fix |
|---|---|---|
| From A to B to C | The client was turned from A to B by a map that was already out of date. B passed its requests on without waiting. | A node also waits if the connection has not done so since that node last gained the shard. |
| From A to B and back | A's drain left out what A still held, as it was the primary again. | It reports those. The two nodes then [wait for each other](two-nodes-wait-for-each-other.md), and the other's requests are refused. |

**What failed.** For the second I first had A refuse whatever a drain had met while the shard was away. That missed requests which came just before or after, and each widening also refused sound ones.

At first A reported them only until the connection had done its own wait for the shard. But a write can then still be held up behind a request for another shard, and B ran the later ones.

## On real nodes

`clients/moves_reorder_unawaited_writes.py` has four ioredis clients write for 48 users without awaiting anything. These are one run each, on a crowded host.

| Writes out of order | Valkey Cluster | Homestead |
|---|---|---|
| Planned moves | 0 of 49,440, in 60 failovers | 0 of 161,764, as a node was added or drained 12 times |
| Each node in turn is paused for 0.45 s, and loses its leads | 1,728 of 101,260 | 9 of 94,730 before the last fix, with 95% refused |

With 24 such pauses in a run, four runs before the last fix had 0, 0, 1 and 207 writes out of order, and eight after it had none. About a third of the writes are refused meanwhile.

## What is left

With leads that move about twice a second, one seed in 100 still reorders a write. In one that I traced, the client went to another node and back by maps that were out of date, so the first node had no cause to wait. In another, the shard left and returned during a connection's first wait. The nodes cannot tell which of two connections a client used first, nor even that they are one client's. Having every primary report its own slots halved the failures, from 21 to 9 in 2,100 seeds, and raised the refusals by over a third. It would also refuse requests at a single move. Only failures move a lead that often, as it otherwise [stays put for much longer](../../decisions/leads-that-flap.md), and Valkey Cluster reorders writes then too.

The test also assumes that a slow link delays all of a client's connections alike. No node can wait for a request that one connection alone holds back.

**Tests.** `TestAMapThatIsAlreadyOutOfDateReordersNoWrite`, `TestALeadThatComesStraightBackReordersNoWrite`, `TestAWriteThatWaitsAtAPrimaryThatHasReturnedKeepsItsPlace`, and for what is left `TestLeadsThatMoveToAndFroReorderNoWrite`.
