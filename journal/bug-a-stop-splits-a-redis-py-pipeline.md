# A clean stop split a pipeline of redis-py, and its `DEL` erased its later writes

**Found by** a model, testing clients. With threads that shared one cluster client, two or three lists were lost at every stop, with no error. No release had it.

**Cause.** The blocking client finds each command's node in turn, and connects as it first meets one. After [closing its connections](bug-a-stop-repeats-asyncio-writes.md), a node kept its port open to give out maps, and delayed each greeting for 0.1 s. Another thread took the new map meanwhile. So the first command went to the old node, which closed the connection, and was sent again after the rest had run at the new one.

**Fix.** A node that has closed those connections delays no greeting. From 0.1 s before it gives a host a map of other nodes, it fails every greeting of redis-py from there. The library then begins the whole pipeline again, with nothing sent.

**Cost.** The map takes 0.3 s. A process that asks over 0.2 s after another on its host must ask another node, and so is stranded if all those that it knows have been replaced.

**Left.** The library still splits a pipeline if another thread takes a map while it is being routed, as it would on Valkey Cluster. At a stop that takes routing which outlasts 0.1 s, or a map from another port, as with `dynamic_startup_nodes=False`, in the moment of a connect.

**Tests.** `TestAClosedNodeGreetsNoRedisPyOnAHostThatHasANewMap` and `clients/stop_splits_a_redis_py_pipeline.py`.
