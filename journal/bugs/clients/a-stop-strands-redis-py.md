# A clean stop left redis-py's cluster clients with no node to ask

**Found by** three models, testing clients. After a clean stop of its node, every request failed with "Redis Cluster cannot be connected". With one shard that took nothing more, and lasted until the node returned. If the other nodes had been replaced, it befell a busy client with threads, and a host's slower processes, for good. No release did that to a busy client.

**Cause.** Our own [fix of split pipelines](a-stop-splits-a-redis-py-pipeline.md). A closed node must fail a pipeline's greeting, and answer that of a connection which asks for a map, and the two look alike. It guessed, by whether the client seemed to have a spare, and by whether its host had been given a map.

**Fix.** They now come to different ports. redis-py's map names its node's port for every key as a replica, in a claim that is never used for routing. A closed node fails every greeting at the cluster port, and none at the other. Both guesses are deleted. A fourth model showed that with one shard a kill, or a stop of an idle client's node, still stranded it, as in v0.7.0. So a map without spares also names that port of the nodes without slots.

**Turned down.** Nodes without slots as spares: as primaries, they would fail `SCAN` for 15 s after each stop, and make `dbsize()` zero. As replicas, asyncio's client would keep that role for them after they had got slots, and leave them out of `SCAN`.

**We were wrong twice on the way.**

- Our first form gave the map at once. A failed pipeline refreshes 0.25 s later, by which time other tasks were amid transactions, and asyncio's client deadlocked on its own lock in 5 of 10 stops. The map now takes 0.3 s, and 20 of 20 passed. [Other programs still deadlock](a-stop-freezes-asyncio.md), as they did before.
- asyncio's client asks that port first if it was its seed, so we told a host that had used the cluster port to stay at both. A model then showed that maps through a balancer flipped between healthy nodes, which split 24 pipelines in 7 stops (`clients/balanced_seed_splits_short_pipelines.py`). We took that out. Such an asyncio client now gets the node that its host's hash picks, as with `dynamic_startup_nodes=False`.

**Cost.** The client lists replicas, so a command with `target_nodes=ALL_NODES` covers the keys more than once. By our memory of the library, older releases of it ignore the replicas of a second claim. We have run only 7.4.

**Tests.** `TestAClosedNodeGreetsRedisPyOnlyAtThePortThatItsMapHasToSpare`, `TestRedisPyHasOneNodeAndIsNeverRedirected`, `TestRedisPyKnowsOtherNodesThoughOneHasAllSlots`, `TestRedisPyOutlivesAllItsNodes`, and in `clients/` the scripts `one_shard_strands_an_idle_redis_py.py`, `stop_strands_redis_py_that_knows_one_node.py`, `stop_strands_a_busy_threaded_redis_py.py` and `stop_strands_a_hosts_other_workers.py`.

## What is left

A fifth model found a cost of naming the other nodes. asyncio's client keeps the order of those seeds that are still in its map, so with one shard it now asks its first seed and not its own node. If that follower is paused when the client's connection breaks, every request hangs. If it is cut off, the client takes its map and is refused. We kept the fix, as this takes two events where the old bug took one. A follower that gave no map while it is cut off should cure the second case.

Since spares' ports [have a leading zero](cluster-scan-repeats-keys.md), no seed is in the map, and `clients/one_shard_sends_asyncio_to_a_sick_follower.py` passes. Once the client has changed nodes, its spares come before its new node, and the same can happen. That is the script's `--moved --shards=6`, which is expected to fail.
