# A drain or a SIGTERM made stock clients write twice, or drop their `WATCH`

**Found by** a model, testing clients on real processes, on their defaults.

| It showed as | Cause | Fix |
|---|---|---|
| redis-py's asyncio client debited 15 of 30 users twice | One node's close makes it resend what answered 0 on the others | [One node in its map](cluster-clients-lose-their-order.md) |
| ioredis ran 10 of 12 transactions unguarded | It resends a closed `WATCH` to a random primary | The same |
| A busy ioredis repeated `INCR`s | The socket was reset 50 ms after its last replies, which Node.js then discards | The node waits for such a client to close |
| redis-py overwrote a deposit | SIGTERM closed the connection between `WATCH` and `EXEC` | A stop waits for each connection to be outside a transaction and between pipelines, as a drain does |
| Its asyncio client still did, in a trial of that fix | When one task's pipeline meets a closed connection, it closes all, and another task's transaction goes on without its `WATCH` | A drain and a stop wait up to 2 s for redis-py to have no transaction open. The drain then spares the connection |

The manual advised `reinitialize_steps=1` and `slotsRefreshInterval`, which both make a dropped `WATCH` likelier. That advice is gone.

**Cost.** With clients connected, a stop takes 300 ms longer, and delays one reply on each connection by as much. An open transaction makes it up to 6 s. Two [gaps in this fix](stop-outruns-redis-py.md) were closed later.

**Not covered.** A transaction that stays open for longer is still closed, as by [a crash](what-libraries-do-after-a-crash.md).

**Tests.** `TestAStopWaitsForATransaction`, `TestAStopSparesRedisPyBesideItsTransaction`, `TestADismissalSparesRedisPyBesideItsTransaction`, `TestAStopNeverSplitsAPipeline`, `TestABusyNodeJSClientIsNotReset`, and with five libraries `TestNothingRunsTwiceOrUnguardedThroughPlannedWork`.
