# Leads follow load

## The problem

On 48 machines at half of the peak, one node was killed, and all four of its leads went to one survivor. That had twice its load, and an eighth of the region's requests were refused for 35 s, while ten other nodes had room. Three more faults of the same family showed on one host:

- A node that was stopped for 60 ms in every 100, as under a CPU quota, kept its leads. Every second had a write p99 of 157 ms and a read p99 of 52, and nothing was logged.
- A region moved eight leads because one member reached a returning region first.
- Nothing at all moved a lead off a node whose shards happened to be the busy ones.

## Why one survivor got everything

Cells sit on a ring, so the cells that a node leads have the same two other members. The order of their campaigns alternated by `shard / 3`, which is right for three nodes. With twelve, a node leads shards 0, 12, 24 and 36, and all four have the same parity. The directory now reverses the order in every second cell that a node is planned to lead. A planned stop uses the same order.

That alone gives the neighbours half as much again. To reach the rest, leads have to move on along the ring.

| Option | Verdict |
|---|---|
| Scatter the cells, so that a node shares them with many | The founding placement is part of the handshake, so running clusters could not have it. A node would exchange frames with eight peers rather than four, and nearly any two deaths would cost some cell its quorum. Not built. |
| The planner reassigns the preferred leaders | It sees whole chains. But it needs 0.8 s to find a node down and a write across regions for each step, and knows nothing of sick nodes or of load. Not built. |
| **Each leader compares its node with its members'** | They answer a heartbeat every 50 ms anyway. It evens out only to within one lead between neighbours, so with many leads a node the load falls off in steps along the ring. |

## The rules

Package `balance` has four, and a test that none undoes another.

They count a node's leads *beyond its plan*, rather than its leads. With plain counts, the rule that spreads fights the planner's own chains, and three nodes that each hold the next one's lead stay so for ever.

Load is processor time, shared among a node's leads by their calls. That overrates a lead, since a node also follows, and overrating is the safe side. Calls alone were rejected as the trigger: a quiet cluster with one busy key would move leads for no gain, and every move disturbs cluster clients. Late turns were rejected too, as in a flood all nodes have them [by turns](sick-leaders.md#overload). A node with a single lead never gives it away for load, since its share is everything.

In the simulation, with six nodes and 24 shards, a dead node's neighbours have six leads each after the election, and no node has over five after 2 s. That takes at most three handovers, and none follows. A node with two shards of 45% each gives one away within 5 s, once, and takes it back when the load has gone.

## A throttled node

Its mean wait is 18 ms, and "slow" asked for 40. Lowering that for everything would also move leads for a disk that hedged commits already hide. So the wait for the processor has its own limit, of 5 ms.

The first version flapped in the simulation. As an idle follower the node wakes every 50 ms, and a stop of 45 ms can fall between two of those for seconds on end. A node that has been starved now keeps waking every 10 ms.

With `test/faults/load/throttled_node.py`, slow seconds fell from all 20 to 3.

A host that takes its share in short slices [needed another measure](starved-nodes.md).

## A region that returns

Each node probes three nodes of another region, and not the same three as its neighbours. Nodes that start seconds apart therefore made one member seem to reach more. A leader that has lost nothing now also needs evidence from the letters: that region's cell must be up, and reach it only through a third or not at all. And a region that answered once and then fell silent for a moment no longer counts as lost.

## Split votes

A changed seed showed that a dead leader could cost 2.1 s under overload. With turns of 20 to 40 ms, campaigns that are 30 ms apart overlap. Of 60 seeds:

| | Split votes | Takeovers | Slowest election | Longest outage |
|---|--:|--:|--:|--:|
| Before | 4 | 3 | 1.21 s | 2.10 s |
| A member that grants a pre-vote puts its own campaign off | 4 | 4 | 1.80 s | 1.96 s |
| **And of two that have both begun, the lower id does not grant** | 0 | 0 | 0.71 s | 1.58 s |

Each applies once in a spell without a leader, so a member that cannot win holds nobody up for long.

## On real processes

`test/faults/load/node_faults.py` has six nodes a region, and kills one, pauses one and erases one, at 60% of a rate that passes without faults. Each row is one run. Nothing was refused in any, and all shards were writable within 0.9 s of each fault.

| Cores | Workload | Rate | Seconds outside the limits, from 2 s after each fault |
|---|---|--:|---|
| 8 of a busy host | The reference | 18,000 | None |
| The same | `shop.json` | 7,200 | None |
| The same | `history.json`, 8,000 users | 18,000 | Three. Two had no fault near them. In the third the erased node returned: writes 81 ms, reads 13. |
| 32 | `shop.json` | 120,000 | Three. One had no fault near it. Two followed the erased node's return: reads just over 10 ms, and writes just over 80. |

The script also counts the second before the first fault, which the table leaves out. It was slow in the last three rows, and we have not found why. On 32 cores the reference gave no result, as its read p99 was 11 ms or more without faults at every rate from 400,000 up. `history.json` ran out of time there.

## A large cluster that did not settle

With 64 nodes and 1,024 shards on six cores, 2,000 requests for the slot map seemed to cause up to 69 elections. The logs showed that they caused none: `PING` had them too, and five such storms on a settled cluster had none. They were leads going back to their planned nodes, left over from the cluster's start. Nodes stall then, and their leads fall to neighbours. Three things kept those moving:

| Cause | Change | By itself |
|---|---|---|
| While a lead waited its 3 to 9 s to go back, it counted as surplus. So its holder passed its own leads on along the ring, and each of those had to wait in turn. | A lead whose planned node is back and well does not count, until 3 s after its turn. | In the simulation, a pause of a node with 16 leads cost 20 handovers, where it cost 38. |
| Leads spread to nodes on the same full processors. | A machine that would be over 85% taken gets one only if the giver's is fuller. | Not measured alone. With the first, a start had 0 to 3 moves for room, where it had 104 to 233. |
| One node had later turns by chance, counted as throttled, and gave all 32 leads away. | That rule passes over a member from which 75% is withheld. | In the simulation, no handover where there were two. |

Two runs had 8 and 69 elections before, and three had 0, 2 and 0 with the first two changes. With all three, and other programs on the same cores, one cluster did not start in its minute, and two runs had 21 and 0. Most of those 21 were leads going back to a node that had stalled late in the start, and lost its quorums.

## What is left

- A hot node gives away one lead every 3 s, and none that is under 2% of its processors. With hundreds of leads a node that does little, but there the counts even the load out.
- On a host whose nodes starve each other, a lead may now move with no fault. A flood still moved none, with 12 shards or with 128.
- A copy within a region is paced by its own delay, and not by the processor as fetches are.
