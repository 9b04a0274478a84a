# Clients that asked for the slot map could unseat a node

**Found by** models, testing on real processes.

| It showed as | Cause | Fix |
|---|---|---|
| Elections, when 2,000 clients each asked one node for a map of 1,024 shards | Each request stopped all the node's shards to ask who leads, and then built its reply from small values | The directory publishes an immutable layout when a fact changes. Each reply is encoded once for each layout, and copied. |
| 8 to 9 s of processor time for 4,000 maps of node-redis, against 0.3 s for redis-py | The map depended on the host's other connections, so each request walked them all | No map depends on another connection. `INFO` walked them too, to add up their requests, and now reads one counter. |
| No line with `myself` in `CLUSTER NODES`, on a gateway or a node that led nothing | Nodes without slots were dropped | The process that answers always comes first |

`CLIENT LIST` and `CLIENT KILL` still look at every connection, as that is their job. They need the admin right.

**Tests.** `TestASlotMapIsEncodedOnceForEachLayout`, `TestAProcessThatLeadsNothingIsStillMyself`, `clients/slot_maps_cost_the_square.py` and `clients/cluster_nodes_lacks_myself.py`.
