# A cluster client's `DEL a b` erased the write behind it

**Found by** a model, testing clients on real processes, with no fault. In one go-redis pipeline, `DEL cart:{guest} cart:{user}` and then `HSET cart:{user}` lost 41 carts of 60. ioredis ran one key's `HS.DO`s in any order.

**Cause.** go-redis routes by a command's first key, and ioredis sends a command that it does not know to any node. Both count on `CROSSSLOT` or `MOVED`, and Homestead runs the request where it lands. So one key's requests took two connections.

**Fix.** The slot map of go-redis, ioredis, node-redis and redis-py gives every slot to one node, chosen by a hash of the client's host. The other leaders are named so that the client can ask them later. This also keeps a resent `WATCH` with its `EXEC`, and a pipeline on the one connection that a drain closes.

**What failed.**

- Keeping the order across nodes: `DEL a b; HSET b` and `HSET b; DEL a b` put the same bytes on each connection.
- Answering as Valkey does: a cluster client's data connection looks just like a standalone one's, for which `DEL a b` is promised to work.
- Changing only `CLUSTER SLOTS`: go-redis asks for `SHARDS` first. It now gets an extra, empty shard there, which makes it fall back, and leaves the true leaders for programs to read.
- Showing the others to redis-py as replicas: its asyncio client never updates a node's role, and then finds no primary. node-redis ignores replicas, and was stranded. For both they are second claims to slot 0 instead.

**Cost.** Two thirds of these clients' writes take a hop inside the region, and all the clients of one host, or behind one NAT, use one node.

**Tests.** `TestClientsThatTrustRedirectsSeeOnePrimary`, `TestASplitRequestKeepsItsPlaceInAClusterPipeline`.

The fix had [a bug of its own](bug-scale-reads-misses-its-write.md).

**A second round.** Only those four names got the map, so the same libraries still lost carts with their names withheld, and so would any fork. The rule is now the other way round. A connection that has sent `HELLO` or any name sees one primary, in `SLOTS`, `SHARDS` and `NODES`, unless its library is known to keep a command to one slot. `TestAnUnknownLibrarySeesOnePrimaryInEveryView` shows it. That costs unknown libraries the hop too. One that ignores replicas, as node-redis does without its name, has only its seeds to ask when its node dies.

**A third round.** A connection that had said nothing at all still saw the leaders, as load generators and scripts find them that way. But node-redis 4.5 and 4.6.5 send those same bytes, and lost 7 carts of 20. They now lose none. Such a connection gets one node for all slots too, in `SLOTS` and `NODES`. `SHARDS` is newer than the libraries that send no name, and still shows it the leaders. `homestead bench` and the fault scripts name themselves `one-slot`.

The other leaders come first, as claims to slot 0. As replicas they made `redis-benchmark --cluster` refuse to start, and phpredis would pass over them when its node dies. A second claim by the primary, for libraries that search a sorted map, crashed `valkey-benchmark`. go-redis 8, for which that was meant, turned out not to read the map at all, as it expects the format of Redis 6.

That costs nameless programs the hop. `TestAClientThatSaysNothingAboutItselfSeesOnePrimary` shows it.
