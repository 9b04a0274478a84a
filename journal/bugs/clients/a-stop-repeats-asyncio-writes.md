# A clean stop made redis-py's asyncio client write twice, and drop its `WATCH`

**Found by** a model, testing clients on their defaults. v0.6.0 did not have it.

**It showed as** 25 of 30 users debited twice after a restart, 25 plain `INCR`s repeated at nodes that were not stopped, and 25 deposits overwritten. None gave an error.

**Cause.** When one of its pipelines meets a closed connection, that client resends each command whose reply was 0 or nil, and closes all its other connections. [A map of one node](planned-stops-repeat-writes.md) had cured that. Cluster ports showed it every leader again, and the old script went on passing because a drain no longer closed anything.

**Fix.** All of redis-py gets one node for all slots, and no `MOVED`. Its two clients differ only in the timing of their greeting, and a wrong guess would lose data. The first node goes by the client's host, and that node then names itself.

That leaves a stop of the node in use, where one connection's end would cut off the others. So the node keeps its ports open, and holds each connection once it is between two pipelines. It closes them together when none has a write or a transaction under way. For a second more it gives out maps of other nodes.

**Cost.** Most of redis-py's requests take a hop, and one host's requests all go through one node. A stop of that node takes 3 to 5 s longer, in which writes take up to 1.7 s and `WATCH` may be refused. The blocking client no longer learns of new nodes by redirects. If all the nodes that it knows are replaced, and its own is killed or stops while it is idle, it is stranded, unless it has `dynamic_startup_nodes=False`. `clients/redis_py_is_stranded_by_a_replacement.py` shows that, and is expected to fail.

**What failed.** The spare nodes were first listed as replicas, which would have had no limit and made `SCAN` give each key once. But the asyncio client never changes the role of a node that it knows, and so found no primary until the old one was back. The test of all clients showed that.

**Turned down.** A drained node could close these connections, to make the client ask for a map. But its port stays open, so a thread could begin a `WATCH` there just before another thread's new map sent the `EXEC` elsewhere.

**Tests.** `TestRedisPyHasOneNodeAndIsNeverRedirected`, `TestAStopClosesNoConnectionOfRedisPyWhileAnotherIsBusy`, `TestRedisPyOutlivesAllItsNodes`, and for all clients `TestPlannedStepsRepeatReorderAndUnguardNothing`. The scripts are `clients/restart_repeats_an_asyncio_pipeline.py`, `stop_repeats_asyncio_writes_at_other_nodes.py` and `stop_unguards_asyncio_at_another_node.py`.
