# A `WATCH` was lost, and no node knew

**Found by** a model, listing what [the ledger of watches](ioredis-runs-unguarded-at-a-stop.md) leaves. ioredis overwrote a deposit after a proxy had dropped its side of the connection, after its gateway had crashed, and after all its region's nodes had.

**Cause.** Only a node that saw a connection or another node end took a `WATCH` for lost. Gateways told nobody, and nothing outlived a region's processes.

**A wrong proof.** The first case had been put down as incurable, since a second client sends the same bytes. But a client opens its next connection only after it has last used the old one, and a node can wait to see whether that one is used again.

**Fix.** Each claim carries its connection's age. An open `WATCH` that has been silent for longer is in doubt. The claim is repeated for 0.75 s, and then refused. Gateways tell the nodes of their `WATCH`es, and the same rule covers one that has died, so nobody has to find that out. The region's record notes its first `WATCH`. If all nodes that answer have started since, they refuse the first transaction of each connection that opened up to 15 s after their return.

**Cost.** Through a gateway, each `WATCH` of ioredis and each connection's first transaction take a round trip to the region's nodes, or up to a second as one fails. A new connection's transaction waits for a silent `WATCH` on its partition, and is refused if that stays silent. All of it needs format 7.

**Turned down.** A keep-alive probe would spare the refusals of live clients, but a proxy answers those for a client that it has lost.

**What failed.** A model tested the first version, and found three regressions. A gateway did not say that an open `WATCH` had been heard from, so a busy one seemed silent. A stopping node did not tell gateways, which waited a second for it. And a rolling restart counted as a whole one. It also found two late transactions that still ran: one whose gateway was back long before the nodes, and one behind a rival that had used up the doubt. The scripts are `clients/busy_watch_at_a_gateway_seems_silent.py`, `clean_stop_refuses_a_gateways_watches.py`, `rolling_restart_counts_as_a_whole_one.py` and `early_gateway_hides_a_forgotten_watch.py`.

**A rolling restart** still forgot a lost `WATCH`, as each node started with an empty ledger. A node now leaves its losses and the gateways' lists to the others as it stops, and asks for theirs as it starts. `TestALostWatchOutlastsARollingRestart` and `clients/watch_is_lost_unnoticed.py --rolling` show it. A model then found that a restarted node never heard of a `WATCH` that was still open at another, so one crash lost that. The others now tell it their lists again. Its tests are `TestANodeThatRestartsLearnsOfTheOthersOpenWatches` and `clients/restarted_nodes_do_not_learn_of_an_open_watch.py`.

## What is left, and why

In each case the nodes get the same bytes at the same times as from a program that is right.

| A transaction runs without its `WATCH` if | The program that is right |
|---|---|
| Its client repeats the very same `WATCH` | Begins the transaction again, or is any rival for that key. |
| redis-py goes on over an older connection, and only it knows of the break | Has a second thread, whose transaction needs no `WATCH`. |
| Its client connects over 15 s after its region's return, or after a rival was refused in its place | Is any new client. Every bound leaves a later one, and with none each new connection would be refused for good. |
| Every node that knew of it has crashed or lost its disk, before the region's record or a stop had passed that on | Is any client of a region that never had a `WATCH`. So it is before `finish-upgrade`, as older nodes keep no ledger. |
| redis-py's cluster client has no cluster ports | Is its standalone client. Treating both as ioredis was tried. After one standalone worker had hung up amid a `WATCH`, all 20 plain pipelines of another were refused, where none is now. |

The refusal beside a silent `WATCH` is the other side of the same coin. A new client, and one that has connected again behind a proxy, send the same bytes, and RESP has no message that an idle client answers. So one of them must be treated wrongly, and the new client is told to try again.

**Tests.** `TestATransactionIsRefusedIfOnlyItsClientKnowsOfABrokenConnection`, `TestAFirstTransactionIsRefusedIfTheWholeRegionHasRestarted`, `TestAYoungerConnectionWaitsForAWatchToBeHeardFrom`, the simulation's `TestATransactionIsRefusedWhateverBecameOfItsWatch`, and `clients/watch_is_lost_unnoticed.py`.
