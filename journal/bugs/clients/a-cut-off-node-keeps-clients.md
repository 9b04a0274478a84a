# A cut-off node keeps and draws cluster clients

**Open. Found by** a model, testing clients. One node of three lost its links to the other nodes, and clients still reached it. The other two served all users. But a redis-py cluster client of that node got `TRYAGAIN` for every key until the cut was mended. And 3 or 4 of 10 go-redis clients, which used only a healthy node, began to fail when they reloaded their map. Nothing was lost or wrong.

**Cause.** A map gives a shard without a known primary to the node that answers, and a cut-off node knows none. redis-py asks for a new map only after a connection error, `MOVED` or `CLUSTERDOWN`, and gets none of those. v0.7.0 draws go-redis too. It failed only some of redis-py's users, as that client did not yet have [one node for all slots](a-stop-repeats-asyncio-writes.md).

**Not tried.** Such a node could keep its last map, and close redis-py's connections together as it does at a stop. It cannot tell its own cut from the death of both its peers, in which it must go on as a gateway. Stopping the node ends the errors.

**Tests.** `clients/cut_off_node_keeps_redis_py.py` and `clients/cut_off_node_claims_every_slot.py` are expected to fail.
