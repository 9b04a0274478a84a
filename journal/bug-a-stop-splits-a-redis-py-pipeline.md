# A clean stop split a pipeline of redis-py, and its `DEL` erased its later writes

**Found by** a model, testing clients. With threads that shared one cluster client, two or three lists were lost at every stop, with no error. No release had it.

**Cause.** The blocking client finds each command's node in turn, and connects as it first meets one. After [closing its connections](bug-a-stop-repeats-asyncio-writes.md), a node kept its port open to give out maps, and delayed each greeting for 0.1 s. Another thread took the new map meanwhile. So the first command went to the old node, which closed the connection, and was sent again after the rest had run at the new one.

**Fix.** A node that has closed those connections delays no greeting. From 0.1 s before it gives a host a map of other nodes, it fails every greeting of redis-py from there. The library then begins the whole pipeline again, with nothing sent.

**That fell short.** Another model still lost about one list at each stop with `dynamic_startup_nodes=False`, and 3 in 30 stops on the defaults, as the map may come from another port or node. A closed node now fails all of redis-py's greetings at its cluster port, if a node that ran when the first such client came is a primary. The client can then get a map there. Only if all those have been replaced does it go on greeting, as above. Our first form asked only whether such a node was listed as running, which one that has just stopped still is.

**Cost.** If all the nodes that a client knows have been replaced, the last one's stop can strand it. That befalls a process that asks over 0.2 s after another on its host, and a busy one with threads, whose library connects again before it returns the map. Both were served before the first fix, which we kept as the lost lists were worse.

**Tests.** `TestAClosedNodeGreetsNoRedisPyOnAHostThatHasANewMap`, `TestAClosedNodeGreetsRedisPyOnlyIfAllItsSparesAreGone`, `clients/stop_splits_a_redis_py_pipeline.py` and `clients/stop_splits_a_pipeline_with_static_nodes.py`. `clients/stop_strands_a_busy_threaded_redis_py.py` and `clients/stop_strands_a_hosts_other_workers.py` are expected to fail.

## What is left

A third model found two bugs on real processes, too late for a fix or a test.

- **A long pipeline is still split,** as the library does that whenever another thread takes a map while it is being routed. With 12 shards and no node replaced, a clean stop split a pipeline of 100,000 commands in 3 of 3 runs, and its `DEL` erased a confirmed push. One of 20,000 passed 18 stops. v0.7.0 failed in 2 of 3 runs. The first fix alone passed 4 stops, so the second may have widened the window. By reading, a short one can be split too if no earlier node is a primary and the map comes from another port.
- **With one shard, a clean stop strands both cluster clients until the node returns,** in 4 of 4 runs. The second fix caused that, and v0.7.0 passes. `keepsASpare` counts any node that was running, but a map names only those with slots. It was not seen with two or three shards. Counting only the nodes that were primaries at the first greeting should cure it. We kept the fix, as without it short pipelines lose data at any number of shards.
