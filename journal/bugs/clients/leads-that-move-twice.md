# Unawaited writes changed places when a lead moved twice

**Found by** the [seeded test of routes](../../decisions/parts-of-a-connection.md), in its fourteenth seed. It has not been seen on real nodes. v0.8.0 has the same rules.

A Node.js client that is turned to a new primary may have earlier requests at the old one. So the new one waits for the others to drain. That went by who is the primary *now*, and missed two cases.

| The shard went | What happened | Fix |
|---|---|---|
| From A to B to C | The client was turned from A to B by a map that was already out of date. B passed its requests on without waiting. | A node also waits if the connection has not done so since that node last gained the shard. |
| From A to B and back | A's drain left out what A still held, as it was the primary again. | It reports those until the connection has done its own wait. The two nodes then wait for each other, and one's requests are refused. |

**What failed.** For the second I first had A refuse whatever a drain had met while the shard was away. That missed requests which came just before or after, and each widening also refused sound ones.

## What is left

With leads that move about twice a second, one seed in 500 still reorders a write. In the one that I traced, the client had requests under way at two nodes, and the shard came back to the first. After 3 s of waiting, the later request ran. It was not refused because the other node did not report the earlier writes: their connection had already ended its own wait for that shard. The nodes cannot tell which of two connections a client used first, nor even that they are one client's. Valkey Cluster can reorder such writes at any single move. A lead [stays put for much longer](../../decisions/leads-that-flap.md) unless its node fails.

The test also assumes that a slow link delays all of a client's connections alike. No node can wait for a request that one connection alone holds back.

**Tests.** `TestAMapThatIsAlreadyOutOfDateReordersNoWrite`, `TestALeadThatComesStraightBackReordersNoWrite`, and for what is left `TestLeadsThatMoveToAndFroReorderNoWrite`.
