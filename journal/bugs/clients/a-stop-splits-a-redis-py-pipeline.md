# A clean stop split a pipeline of redis-py, and its `DEL` erased its later writes

**Found by** a model, testing clients. With threads that shared one cluster client, two or three lists were lost at every stop, with no error. No release had it.

**Cause.** The blocking client finds each command's node in turn, and connects as it first meets one. After [closing its connections](a-stop-repeats-asyncio-writes.md), a node kept its port open to give out maps, and delayed each greeting for 0.1 s. Another thread took the new map meanwhile. So the first command went to the old node, which closed the connection, and was sent again after the rest had run at the new one.

**Fix.** A node that has closed those connections fails each of redis-py's greetings at its cluster port. The library then begins the whole pipeline again, with nothing sent. It gets its new map from a spare, or from [the node's other port](a-stop-strands-redis-py.md).

**What fell short.** At first a node failed the greetings only of a host to which it had given a new map. Another model still lost about one list at each stop with `dynamic_startup_nodes=False`, and 3 in 30 stops on the defaults, as the map may come from another port or node. Next it failed all of them only while a spare seemed to be left, which [stranded clients](a-stop-strands-redis-py.md).

**Tests.** `TestAClosedNodeGreetsRedisPyOnlyAtThePortThatItsMapHasToSpare`, `clients/stop_splits_a_redis_py_pipeline.py` and `clients/stop_splits_a_pipeline_with_static_nodes.py`.

## What is left

A third model found that **a long pipeline is still split.** It takes an open connection for its first command, so no greeting can fail. If the node closes while the library is still routing, and another thread takes a new map, the rest goes to another node. With 100,000 commands, a `DEL` erased a confirmed push in 3 of 3 runs, and in 2 of 3 on v0.7.0. One of 20,000 passed 18 stops. `clients/stop_splits_a_long_pipeline.py` is expected to fail.

We see no cure in the server. The library sends nothing until it has routed everything, so the old node sees only an idle connection. The new one gets a tail that it cannot tell from a whole pipeline. If the old node kept the connection open, the two halves would still race. A later map only moves the limit, since routing has none. Without cluster ports a node fails no greeting, as the client may have nowhere else to ask, so by reading a short pipeline can be split there too.
