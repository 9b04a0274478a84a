# A `WATCH` was lost, and no node knew

**Found by** a model, listing what [the ledger of watches](bug-ioredis-runs-unguarded-at-a-stop.md) leaves. ioredis overwrote a deposit after a proxy had dropped its side of the connection, after its gateway had crashed, and after all its region's nodes had.

**Cause.** Only a node that saw a connection or another node end took a `WATCH` for lost. Gateways told nobody, and nothing outlived a region's processes.

**A wrong proof.** The first case had been put down as incurable, since a second client sends the same bytes. But a client opens its next connection only after it has last used the old one, and a node can wait to see whether that one is used again.

**Fix.** Each claim carries its connection's age. An open `WATCH` that has been silent for longer is in doubt. The claim is repeated for a second, and then refused. Gateways tell the nodes of their `WATCH`es, and the same rule covers one that has died, so nobody has to find that out. The region's record notes its first `WATCH`. If all nodes that answer have started since, they refuse the first transaction of each connection that opened within 15 s of their return.

**Cost.** Through a gateway, each `WATCH` of ioredis and each connection's first transaction take a round trip to the region's nodes, or up to a second as one fails. A new connection's transaction waits for a silent `WATCH` on its partition, and is refused if that stays silent for a second. A quick rolling restart can cost a connection one refusal. All of it needs format 7.

**Turned down.** A keep-alive probe would spare the refusals of live clients, but a proxy answers those for a client that it has lost.

**Left.** redis-py going on over an older pooled connection. A client that takes over 15 s to connect after its region's return. A region that also lost its disks, or crashed within a moment of its first `WATCH` ever.

**Tests.** `TestATransactionIsRefusedIfOnlyItsClientKnowsOfABrokenConnection`, `TestAFirstTransactionIsRefusedIfTheWholeRegionHasRestarted`, `TestAYoungerConnectionWaitsForAWatchToBeHeardFrom`, the simulation's `TestATransactionIsRefusedWhateverBecameOfItsWatch`, and `clients/watch_is_lost_unnoticed.py`.
