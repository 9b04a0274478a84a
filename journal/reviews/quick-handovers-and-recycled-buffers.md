# A test of quick handovers, recycled buffers and their neighbours

A tester who had written none of it read the changes from e57bfd3e to 8b6c0521, and ran real nodes against them. The machine had four to seven times more runnable threads than cores. So races were likelier, and late answers prove nothing.

**It found one wrong answer,** which is fixed: [a successor was behind its predecessor](../bugs/replication/successor-behind-its-predecessor.md). The cause was older than these changes. It found no lost write.

## With the independent checker

The checker holds each reply to about a hundred rules: survival, one order, sessions, pools, `ONCE`, `WATCH`, sends, feeds, queues and expiry. It has no pub/sub. Nodes poisoned their released buffers in all runs but the fifth.

| Faults | Requests | Result |
|---|---|---|
| 82 planned stops in all regions, and drains | 886,000 | **Two connections missed their own writes.** |
| A region killed, cut off, paused, and copied over slow links; large values and erasures | 956,000 | Two late answers |
| A rolling upgrade from v0.8.0, then planned stops and regions cut off | 640,000 | 399 late answers |
| After the fix: splits from 2 shards to 8, amid cuts, a kill, a pause and drains | 904,000 | No wrong answer. One drain brought 31 refusals; those looked at were for overload. Four shards' replicas were at different positions at the end, and were compared only with those at the same. |
| The first run again, with 115 stops | 1,123,000 | All rules held. |
| 104 planned stops, most with a kill, pause or cut within a round trip; large values | 915,000 | Two late answers, in pipelines of over 1 MB |
| Links cut and flapping, and a region killed amid handovers | 770,000 | All rules held. |

The bug showed in one stop of 82, so the later runs alone would not prove its fix. The simulation's test does.

## What else found nothing

| Aim | Trial |
|---|---|
| Writes before an opening is final | 214 seeds of the simulation, each with 25 handovers, stalled links, a busy successor, moves, drains, kills and takeovers. Lanes began early 5,404 times, and 201 such openings were replaced. |
| Pub/sub, sends and feeds | `verify` with one split and seven kinds of fault: 125,000 requests |
| Connections that are served together | 200 connections over TLS, to nodes and a gateway, as two users with patterns, in RESP2 and RESP3. Requests came singly, in short pipelines and in pieces, through nine stops and kills. Each of 244,000 replies was held to its own key, user and session. |
| Deadlines in pages | About 1,400 random commands on hashes of thousands of fields, beside Valkey, with `COPY`, `RENAME`, `DUMP` and `RESTORE`. All fields and deadlines were compared after expiry, restarts, a split, and a restore that came after some deadlines. |
| `--on-nodes` | 40,213 keys, with sends, `ONCE` ids and an erasure. A node was paused twice in the backup, and nodes were killed four times in the restore. The two clusters' exports were equal. |

Consents that are asked early change no promise: a cell still seals, and pays its promise, only after the lease that it granted. Reading the router's legs missed the fault in their order that 07a9310e fixes, which the simulation found.

Not tried: S3 for `--on-nodes`, power cuts, wrong clocks, the cluster port for connections that are served together, and the race detector.

## Changed tests

Each test that lost or changed a line was compared with its former self. All are as strict but one.

- **`TestADeadNodesLeadsSpreadEvenlyInEverySeed` is gone,** which searched up to 150 seeds. Its script now runs on four. With both halves of its fix taken out, that fails. With either half alone taken out, it passes.
- `TestAReadThatOvertakesKeepsItsPlaceInItsStream` went with overtaking itself. The tests of turning hold streams to the same order.
- The two limits on recognizing a flood are tighter. The rules for subscribers moved to `market.Subscription` unchanged.
- The slowest tests now skip under `-short`, which CI does not use.
