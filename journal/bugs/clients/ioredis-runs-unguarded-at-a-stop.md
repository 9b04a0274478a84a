# An ioredis transaction ran without its `WATCH` at a clean stop

**Found by** `TestPlannedStepsRepeatReorderAndUnguardNothing`, once, at fcdbffc9, on a host with a load of about 140 on 32 cores. As a node stopped, one transaction of ioredis's cluster client ran although its watched key had changed.

**Cause.** ioredis routes `EXEC` anew. All that kept it with its `WATCH` was that every slot map would name the same node, and that rested on time in four places:

1. ioredis takes its map from any node, and the last to arrive wins. A node that lags by over 0.2 s names the former primary, which passed the transaction on unless it came alone.
2. A node that stood still for 0.6 s lost its slots. Only a connection's first transaction was refused then, and only for 15 s.
3. A stop closed a connection whose transaction had been idle for 10 s. This hit the standalone client too.
4. Without cluster ports, a restart turned the client twice.

`clients/ioredis_is_parted_from_its_watch.py` shows the first three every time, and `ioredis_timer_turns_back.py` the fourth.

A model that was testing clients found a fifth way, which needs no delay and is probably what the crowded run met. A `MOVED` for one slot turns all the slots of its claim, as ioredis gives them one array. So another request's redirect took the watched slot along. Its script is `moved_unguards_ioredis.py`, and `stop_unguards_a_slow_ioredis_transaction.py` is its script for the third.

**Fix.** Package `watches`. A node tells the region's other nodes of a `WATCH` before it answers, and asks them before it runs a transaction without one. Maps now decide only whether a transaction runs or is refused. That also cures redis-py's asyncio client closing a sound connection amid a transaction, and several of redis-py's threads that had lost their `WATCH` and shared a pooled connection.

A standalone ioredis has one connection, so only the first transaction on each can have been parted, and only that one asks.

**Cost.** A round trip in the region for each `WATCH` of those clients, and for each batch of their other transactions on the cluster port. Those wait up to a second when any node of the region fails. After a `WATCH` is lost, that kind of client's plain transactions in its partition are refused for 15 s, or once within the hour. It needs format 7. Until then a node only refuses transactions for a slot that another keeps.

**Turned down.** Redirecting or refusing every transaction that comes to another node than the primary cures only the first case. Refusing all transactions on a failed node's shards for 15 s would cost every user for the sake of a few.

**Left.** redis-py without cluster ports, whose connections look like its standalone client's, and what [a later fix](a-watch-was-lost-unnoticed.md) leaves.

**Tests.** `TestATransactionThatAMapHasPartedFromItsWatchIsRefused` and the three beside it. `TestNoTransactionOfALostWatchRunsHoweverLateItComes` runs the exchange over a network that loses, repeats and reorders messages.
