# A second reading of two fixes around handovers, and a test of their neighbours

A tester who had written none of it read changes between e57bfd3e and 242b95fe, and ran the latter on a crowded machine. **It found no lost write and no wrong answer.** Most of the work was reading and simulation.

## The two fixes

**[The commit index stops short of what is put off](../bugs/replication/successor-behind-its-predecessor.md).** Appends and heartbeats both go through the bound. Each tick first applies what was put off, and a replica that is behind does not quiesce, so the bound cannot stick. A new leader puts nothing off until it serves.

**Held calls are tried again when a route turns** (f3b458d4). Each other way in which a fence lifts also releases the held calls before a later one is sent. Reading the legs showed no further fault, but reading had missed this one too.

These runs used changes to the simulation that were not kept. A process that *labours* takes 10 µs between any two readings of its clock.

| Trial | Seeds | Failed | Failed without the first fix |
|---|--:|--:|--:|
| `TestSeeds`, with half of the processes labouring | 450 | 0 | Not run |
| `TestShardsSplitUnderFaults`, the same | 78 | 0 | Not run |
| `TestHandoversUnderFaults`, the same | 301 | 0 | **0 of 151** |
| The fix's own script, three times over, with drawn regions, stalls and moments. Both other members labour, and most handovers are followed by another or by a fault. | 500 | 0 | 25 of 40 |

So labouring alone would not have found that bug. It also takes a backlog of far regions' entries, which the usual workloads seldom build. Only the last row is evidence for the fix.

## On real nodes

| Trial | Result |
|---|---|
| Shards that had been idle for 14 to 20 s | A message reached a far subscriber in 0.09 s, and sends reached blocked readers in 0.15 and 0.2. All of 16 keys that expired unread were deleted, and in a feed, within 14 s. An erased value had left the feed after 1.2 s. |
| Three splits and a SIGTERM, under 24 pipelining clients of one gateway and one that never waits | Each of 49,772 confirmed writes ran once. The 24 clients' writes kept their order, and none that was refused ran. The gateway took no connection for about 0.6 s as it started again. |
| At 8789bf5c, connections that are served together: 120 of them, to a region's client ports and its gateway, through nine SIGTERMs and two drains. Reads came singly, or a moment before or after a write. | Each of 696,000 replies had just the value that it should, and none was an error. The slowest took 1.5 s. A request met a closed connection 221 times, and whether those writes ran was not checked. |

The client that never waits kept its connection until the SIGTERM, and 5,110 of its 21,166 writes got `TRYAGAIN` for a moving slot. That is far more than the others' share, probably as the gateway's former run has no room for the third split's shards.

## From reading alone

- **`Offloads` can be undone by itself.** It counts half of a lead's share against the taker, and `TestNoRuleUndoesAnother` leaves it out. If the lead costs its whole share, and either machine is full with it, it can pass to and fro, at most once in 3 s. [That trade was chosen](../decisions/leads-leave-full-machines.md), and no run here tried it.
- **[Pins](../decisions/pinning.md) outlasted a change of cpuset,** which matters only if they return. When they ended, each thread was confined to the process's cores of that moment. Linux since 6.2 keeps a thread within those when its cpuset grows.

## Changed tests

- Each half of [the fix for a dead node's leads](../bugs/load/dead-nodes-leads-bunch-up.md) now has a unit test, which fails without it.
- `TestAGatewayServesThroughSplits` keeps all that it checked, and fails without its fix.
- **`TestAPaceDoesNotStayAtItsLeastInVain` is easier in one way** than `TestAPaceThatShortensNoQueueIsGivenUp`, which it replaced in 8091cffa. It counts answers from 10 s after the flood begins, not 5. The former test now fails, with 583,157 answers where it wants 590,000. In return, that case's answers must come in 200 ms, not 1 s, and there is a second case. So a pace that is kept costs about 1% of those 30 s' answers.
- The other tests that lost lines after 98eb3f37 are as strict, or went with the pins.

Not tried: the independent checker, the race detector, the cluster port, and kills, pauses or cuts of real nodes.
