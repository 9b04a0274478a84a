# A cluster client's `DEL a b` erased the write behind it

**Found by** a model, testing clients on real processes, with no fault. In one go-redis pipeline, `DEL cart:{guest} cart:{user}` and then `HSET cart:{user}` lost 41 carts of 60. ioredis ran one key's `HS.DO`s in any order.

**Cause.** go-redis routes by a command's first key, and ioredis sends a command that it does not know to any node. Both count on `CROSSSLOT` or `MOVED`, and Homestead runs the request where it lands. So one key's requests took two connections.

**Fix.** The slot map of go-redis, ioredis, node-redis and redis-py gives every slot to one node, chosen by a hash of the client's host. The other leaders are named so that the client can ask them later. This also keeps a resent `WATCH` with its `EXEC`, and a pipeline on the one connection that a drain closes.

**What failed.**

- Keeping the order across nodes: `DEL a b; HSET b` and `HSET b; DEL a b` put the same bytes on each connection.
- Answering as Valkey does: a cluster client's data connection looks just like a standalone one's, for which `DEL a b` is promised to work.
- Changing only `CLUSTER SLOTS`: go-redis asks for `SHARDS` first. It now gets an extra, empty shard there, which makes it fall back, and leaves the true leaders for programs to read.
- Showing the others to redis-py as replicas: its asyncio client never updates a node's role, and then finds no primary. node-redis ignores replicas, and was stranded. For both they are second claims to slot 0 instead.

**Cost.** Two thirds of these clients' writes take a hop inside the region, and all the clients of one host, or behind one NAT, use one node. A client that withholds its name gets the old map, and the old hazard.

**Tests.** `TestClientsThatTrustRedirectsSeeOnePrimary`, `TestASplitRequestKeepsItsPlaceInAClusterPipeline`.

**The fix has a bug of its own, which is open.** ioredis now sees replicas, so with `scaleReads` a read takes another connection than the write just before it, and misses that if it is not awaited. Showing them as primaries would send `HS.DO` to any of them again, which takes no option and is worse. `test/faults/clients/ioredis_scale_reads_misses_its_write.py` shows it.
