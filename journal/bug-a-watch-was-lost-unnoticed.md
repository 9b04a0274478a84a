# A `WATCH` was lost, and no node knew

**Found by** a model, listing what [the ledger of watches](bug-ioredis-runs-unguarded-at-a-stop.md) leaves. ioredis overwrote a deposit after a proxy had dropped its side of the connection, after its gateway had crashed, and after all its region's nodes had.

**Cause.** Only a node that saw a connection or another node end took a `WATCH` for lost. Gateways told nobody, and nothing outlived a region's processes.

**A wrong proof.** The first case had been put down as incurable, since a second client sends the same bytes. But a client opens its next connection only after it has last used the old one, and a node can wait to see whether that one is used again.

**Fix.** Each claim carries its connection's age. An open `WATCH` that has been silent for longer is in doubt. The claim is repeated for 0.75 s, and then refused. Gateways tell the nodes of their `WATCH`es, and the same rule covers one that has died, so nobody has to find that out. The region's record notes its first `WATCH`. If all nodes that answer have started since, they refuse the first transaction of each connection that opened up to 15 s after their return.

**Cost.** Through a gateway, each `WATCH` of ioredis and each connection's first transaction take a round trip to the region's nodes, or up to a second as one fails. A new connection's transaction waits for a silent `WATCH` on its partition, and is refused if that stays silent. All of it needs format 7.

**Turned down.** A keep-alive probe would spare the refusals of live clients, but a proxy answers those for a client that it has lost.

**What failed.** A model tested the first version, and found three regressions. A gateway did not say that an open `WATCH` had been heard from, so a busy one seemed silent. A stopping node did not tell gateways, which waited a second for it. And a rolling restart counted as a whole one. It also found two late transactions that still ran: one whose gateway was back long before the nodes, and one behind a rival that had used up the doubt. The scripts are `clients/busy_watch_at_a_gateway_seems_silent.py`, `clean_stop_refuses_a_gateways_watches.py`, `rolling_restart_counts_as_a_whole_one.py` and `early_gateway_hides_a_forgotten_watch.py`.

**Left.** A lost `WATCH` whose transaction comes after a whole rolling restart. redis-py going on over an older pooled connection. A client that takes over 15 s to connect after its region's return. A region that also lost its disks, or crashed within a moment of its first `WATCH` ever.

**Tests.** `TestATransactionIsRefusedIfOnlyItsClientKnowsOfABrokenConnection`, `TestAFirstTransactionIsRefusedIfTheWholeRegionHasRestarted`, `TestAYoungerConnectionWaitsForAWatchToBeHeardFrom`, the simulation's `TestATransactionIsRefusedWhateverBecameOfItsWatch`, and `clients/watch_is_lost_unnoticed.py`.
