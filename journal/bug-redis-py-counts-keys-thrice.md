# redis-py's sum of `DBSIZE` counted every key at each node

**Found by** a model, testing [the fix for redis-py](bug-a-stop-repeats-asyncio-writes.md). No release had it.

**It showed as** 3,000 for 1,000 keys.

**Cause.** Every node gave that client the whole count, but its spare nodes are primaries too.

**Fix.** A node counts its own slots again, as in v0.7.0.

**Cost.** With over six nodes in a region, redis-py's map lacks some, so its sum is too low. The client port has the whole count.

**Tests.** `clients/redis_py_counts_keys_thrice.py`.
