# A redirected request keeps its place

## Problem

Four faults of cluster clients were [left](../bugs/load/turns-rested-on-timers.md#left). The first two have one cause: a client that does not await its requests goes on sending while `MOVED` is on its way.

1. A node listened for 20 ms before it redirected a request. That only moved the race to 20 ms later.
2. A steady run of writes could therefore never be redirected, so a stop had to close its connection, and [ioredis 6.2 reordered it](../bugs/clients/ioredis-reorders-at-a-stop.md).
3. A node that stood still for 0.6 s lost its slots, and an `EXEC` went to another node without its `WATCH`.
4. A stopping node closed its port while maps still named it for a watched slot.

## What the libraries do

This is from their source.

| | On `MOVED` | When a connection closes |
|---|---|---|
| ioredis 6.2 | Changes that slot's route and sends the request again at once, even from amid a pipeline. Then it fetches a map. | Unanswered requests wait 100 ms and go to any master. New ones go to any master at once, or wait behind them if it knows nodes but no master. |
| ioredis 5 | The same, but gives the error to the application if only part of a pipeline got it | New ones go to any node at once |
| node-redis 6.4 | Fetches a map, connects to any new nodes, and only then sends it again. Newer requests can pass it while it connects. | They fail |

## Rules

| Rule | Test |
|---|---|
| The old primary notes a digest of each request that it redirects, and holds that connection's later requests for the slot. The new primary gets the digests with the answer to its barrier. It runs the request with that digest, says so, and waits for the held ones before it goes on. | `TestARedirectedRequestKeepsItsPlace` |
| A request that keeps others waiting for 0.5 s loses its place, and is refused when it comes. Only the old primary decides that. The time thus chooses between a wait and a refusal, and not between a right and a wrong order. | `TestARedirectedRequestThatWasPassedIsRefused` |
| A node that has no slots redirects one request of ioredis, whatever is near it, and at a stop waits for the client to leave. Before 6.2, and with iovalkey, it must have arrived by itself, and so in no pipeline. | `TestOnlyANodeWithoutSlotsRedirectsAmidARun`, `TestAStopLetsIoredisLeaveByItself` |
| A barrier asks all of the region's nodes, as a client's map may be several moves old. | `TestABarrierWaitsForEveryNodeThatIsUp` |
| Without cluster ports, ioredis 6.2 gets one master by its host, and the other nodes as replicas. | `TestWithoutClusterPortsIoredisHasOneMasterAndSpares` |
| Nodes gossip whether they have ever taken a `WATCH` from a client that routes each step. For 15 s after such a node fails, a connection's first transaction without a `WATCH` on its shards is refused. | `TestATransactionThatMayHaveLostItsWatchIsRefusedOnce`, `TestAShardIsOrphanedOnlyIfANodeWithWatchersFails` |
| A stop waits for the transactions on kept slots before it closes the ports. | `TestAStopKeepsItsPortOpenForAKeptSlot` |

The 20 ms of listening went, with its back-offs, and so did the record of each shard's former primary.

## Turned down

- **Only dropping the 20 ms.** `--sudden --reads` aims at that delay, and so would pass for no good reason. `--at-once` was added to aim at a redirect that leaves at once.
- **Running a redirected read at the old primary, and keeping its reply for the new one.** Another client's equal read could get that reply, and miss a write that it had awaited.
- **Looking ahead in the new primary's input for the redirected request.** That would spare node-redis its refusal. But another client's `SET` and `GET` could then change places on one connection. A mistake in the chosen design costs only a refusal, or the order that Valkey would have given.
- **Pushing `SMIGRATED` to node-redis,** which moves slots with no request sent again. Its handler throws if it knows the target but has no slots there, which two nodes that push at once would bring about. ioredis has no such handler in cluster mode.
- **Telling all nodes of each `WATCH` before answering it.** The refusal would then be exact. Every `WATCH` would cost a message to each node, and wait for any that stands still.
- **Refusing once for each slot.** Each user has a slot, so nearly all plain transactions on those shards would fail for 15 s.
- **Keeping a silent node in the map for 15 s,** as Valkey does. Clients that could go on after a second would wait.
- **One spare for each node, in a ring, where there are no cluster ports.** The spare would know whose client is asking, and never turn it back. But a client whose spare is gone for good would never return to its seeds.

## Results

One run each unless stated, on a crowded host.

| Script in `clients/` | Before | Now | Valkey Cluster 9.1 |
|---|---|---|---|
| `restart_reorders_iovalkey_writes.py --lib=ioredis`: out of order | 14 of 18,000 | 0 of 17,207, and no error | 0 |
| The same with `--no-cluster-ports` | 27 | 0 of 17,251 | |
| With ports, iovalkey and ioredis 5 | 14 of 25,592 with iovalkey | 0 of 33,857, and no error | 0 after a planned failover, and 740 of 11,322 without |
| `moving_leads_disturb_cluster_clients.py --sudden --reads`: wrong | 11 in 15 redirects | 0 in 21, in each of two runs. In one, node-redis had 4 requests refused. | 0 |
| The same with `--at-once` | 7 in 10, with neither the 20 ms nor the hold | 0 in 13 | 0 |
| `--slow` in their place | 0 | 0 of 386,000 | 477 of 1,323,000 |
| `ioredis_timer_turns_back.py --slow --pause`: unguarded | Failed | 0 of 23, and 3 refused | 3 of 24, at planned failovers |
| `open_watch_strands_its_slot.py` | 10 s | 0.1 s | |

## Costs, and what is left

- Without cluster ports, ioredis 6.2 with `slotsRefreshInterval` is turned at a stop and at the return, as in v0.6.0: 6 of 24 slow transactions ran unguarded, against 3 on Valkey. The map with one node had prevented that, but reordered clients on their defaults. It asks a random node of its map, so no map serves both. The manual has long warned of that option.
- A connection of ioredis 6.2 that is idle through a stop is not redirected. If it begins a run of writes just as it is closed, the first is passed. `ioredis_writes_as_its_node_closes.py` forces that: the write landed 23 places late, and 22 on Valkey with two primaries. Only a map with a single route avoids it. No stop can: `MOVED` must answer a request, so an idle client cannot be sent away, and a write can cross the close whenever that comes.
- Without cluster ports, iovalkey still had 3 of 20,456 writes out of order. On the client port it sends the same bytes as its standalone client, which would give a redirect to the application. So a stop can only close its connection, and the library alone then decides what it sends first.
- node-redis is not redirected amid a run, as it may send the request again behind an equal one. So a stop still fails a steady run of its writes for 5 s.
- Checking the other traps showed that phpredis 5.3.7 crashes on a `MOVED` to a node that it does not know. It does so on Valkey too, once the primary's replicas are gone. The first three attempts to show that did not crash it. They had checked neither that the slot had moved nor that the map had no replicas. Listing a replica would probably avoid it, but phpredis gives no name, so every nameless client would get that map. It was not tried.
- A new connection of a Node.js client waits for one barrier for each shard, also in a cluster whose leads have never moved.
- By reading: an equal request can take a redirected one's place. A request that nothing has passed is not recognized after 10 s. If several of redis-py's threads have lost their `WATCH` and use the same pooled connection in turn, only the first is refused. ioredis 6.2 in cluster mode still gets a map of one node from a gateway of a cluster without cluster ports.
