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

The fix had [a bug of its own](scale-reads-misses-its-write.md).

**A second round.** Only those four names got the map, so the same libraries still lost carts with their names withheld, and so would any fork. The rule is now the other way round. A connection that has sent `HELLO` or any name sees one primary, in `SLOTS`, `SHARDS` and `NODES`, unless its library is known to keep a command to one slot. `TestAnUnknownLibrarySeesOnePrimaryInEveryView` shows it. That costs unknown libraries the hop too. One that ignores replicas, as node-redis does without its name, has only its seeds to ask when its node dies.

**Left.** A connection that has said nothing at all still sees the leaders, and `TestAClientThatSaysNothingAboutItselfSeesOnePrimary` is expected to fail. node-redis 4.5.1 and 4.6.5 are such clients, and each lost 7 carts of 20.

**A fix for that was made, and undone.** It gave such a connection one node for all slots in `SLOTS` and `NODES`, behind the other leaders' claims to slot 0. Both releases then lost no cart. But the released manual promises that these commands show each shard's leader, and operators' tools find leaders with the very same bytes. They would have got a wrong answer in silence, and no map suits both. An old library can be given a name or be upgraded.

- With the other leaders as replicas, `redis-benchmark --cluster` refused to start. A second claim by the primary crashed `valkey-benchmark`.
- go-redis 8 could be told from a tool by its lower-case `cluster slots`. But 8.11.5 rejects any map in the format of Redis 7, so it never sends a command, and has no order to lose.

**The end.** Maps now name [a port of their own](../../decisions/cluster-port.md), which answers `CROSSSLOT` whatever a client calls itself, and tools ask `HS.LAYOUT`. Without that port every client is shown one node. The tests above gave way to `TestOnlyTheClusterPortRefusesSeveralSlots`, `TestEveryClientIsShownTheClusterPorts`, `TestWithoutClusterPortsAMapNamesOnlyThePortThatIsAsked` and `TestASplitRequestIsRefusedOnTheClusterPort`.
