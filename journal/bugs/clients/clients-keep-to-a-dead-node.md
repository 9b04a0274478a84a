# Some cluster clients keep to a node that is gone

**Found by** models, testing clients. It is open. No answer is wrong: the application gets errors.

| The client | Stays | Because |
|---|---|---|
| redis-py, sending only transactions | For good, [on Valkey too](what-libraries-do-after-a-crash.md) | A transaction that cannot connect does not refresh the map |
| go-redis, sending only transactions, or to a paused node | Up to a minute | The same, and a timeout does not either |
| phpredis, in a process that outlives all the nodes in its map | For good | Only `MOVED` makes it ask again. It does go on to the others when one node dies. |

**Why it stays.** The first two speak only to the node that cannot answer, so no server hears from them. A map that named an address which outlives any node would help, but that takes a load balancer, and a standalone client can use one already.

A drained node could answer phpredis with `MOVED`. But its data connections say nothing about themselves, and so look like those of standalone clients, which would hand that to the application as an error on every request. Remembering which hosts have asked for a map would hit a standalone client on the same host. Closing the connection, as for other libraries, only makes it dial the same node again.

The manual has [what to set](../../../docs/contributing/clients.md#when-a-node-stops).

**Tests.** `TestGoRedisLeavesADeadNodeIfItSendsOnlyTransactions`, `clients/redis_py_keeps_to_a_dead_node.py` and `clients/drain_strands_phpredis.py`, which are expected to fail.
