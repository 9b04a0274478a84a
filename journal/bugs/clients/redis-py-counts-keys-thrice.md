# redis-py's sum of `DBSIZE` counted every key at each node

**Found by** a model, testing [the fix for redis-py](a-stop-repeats-asyncio-writes.md). No release had it.

**It showed as** 3,000 for 1,000 keys.

**Cause.** Every node gave that client the whole count, but its spare nodes are primaries too.

**Fix.** A node counts its own slots again, as in v0.7.0.

**Cost.** With over six nodes in a region, redis-py's map lacks some, so its sum is too low. The client port has the whole count.

**Tests.** `clients/redis_py_counts_keys_thrice.py`.

**A plain `dbsize()`** gave 10 of 33, as a model later saw. The library sends that to one node, and `clients/redis_py_counts_one_node.py --valkey` shows the same on Valkey Cluster. That node gets the same request as for a part of the sum. Giving the whole count only at the client's own node would mend both, but no node knows which that is: a client keeps to the one that it has, and the request may come on a new connection. Listing the spares as replicas [had failed](a-stop-repeats-asyncio-writes.md). So it was among the manual's traps, until that client [was shown one primary](cluster-scan-repeats-keys.md).
