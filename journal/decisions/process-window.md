# One window for the whole process

## Problems

Both were found by a model, measuring v0.6.0.

**With many shards, a flood collapsed the cluster.** Twelve nodes of 256 MiB with 128 shards, on six shared cores, were offered 109,000 writes a second for 15 s. They confirmed 4,900 a second, held 1,713 elections, and refused 66% of reads. Each shard's [window](admission.md) has 2,048 seats that need not be earned, so a node that led 43 let in 88,000 calls. Even their trickles came to more than a second of its work.

**Nodes refused writes with half of their cores idle,** on machines that stalled now and then. A window lets in what was answered in the last round trip and 120 ms. If every answer takes longer than that for any other reason, the window shrinks on each round trip, down to its trickle. A lane's window did the same at 60 ms. And after a stall, a live connection has 32 KiB waiting, so it was taken for a bulk load, which gets 40 ms.

The two pull in opposite ways. A tighter window mends the first and worsens the second.

## Options

| Option | Against it |
|---|---|
| One window in place of the shards' | An overloaded shard behind a gateway would look stuck, and get no protection. |
| One over them, always as tight | It refuses even sooner after a stall, and slows a batch over many shards. |
| Learn the delay that is no queue, from the quickest answers | Under lasting overload that creeps up. Telling the two apart takes a probe, which refuses work. |
| **One over them, which narrows only with the strain** | The strain has to travel with answers, in one more field. |

Only the last was built. What loses leases is turns that run late one after another, and a process can see that directly. It keeps a *strain*, which rises while it is late for over half of the time. Each answer carries the higher of its leader's and its router's, so a gateway narrows its window for the leaders' sake. Before format 6 another process's strain is not known, and counts as half.

With no strain the window lets in all that there is memory for. With the most, it lets in what was answered in a round trip and 150 ms, and 128 more. Memory is a plain bound on top of that, which the collector sets after each cycle.

## Trials

The flood above, for 8 or 10 s, one run each, without profile-guided builds. The host was shared, and runs in which other work took some of the six cores are left out: those confirmed 1,500 to 7,700 a second, and lost leases.

| Build | Late from | Queue under strain | Lane's queue | Writes a second | Elections |
|---|--:|--:|--:|--:|--:|
| v0.6.0 | | | 60 ms | 8,500 | 324 |
| The window, with the collector's fix and smaller tables | 2 ms | 120 ms | 60 ms | 9,200 | 0 |
| | 2 ms | 120 ms | 300 ms | 12,600 | 6 |
| | 2 ms | 350 ms | 300 ms | 18,700 | 0 |
| And live traffic is no bulk load | 10 ms | 120 ms | 300 ms | 16,600 | 0 |
| | 10 ms | 350 ms | 300 ms | 22,900 | 0 |

A short queue costs throughput here, as a node that is short of processors does more with larger batches. At 2 ms the strain was near its most before the flood began, and a third of it on machines that only stalled.

The whole script, with a flood of 15 s, passes with 10,900 writes a second, at most ten elections, and no write refused from 3 s after it. Longer queues confirmed more, but left a debt: some cell fell behind, and was still catching up then.

| Under strain | Writes a second | Elections | Lanes' leases lost | Refused late |
|---|---|---|---|---|
| 300 ms and 256 seats | 21,800, 23,000, 19,200 | 30, 0, 58 | 0, 11, 82 | 0, 1, 2 |
| 180 ms and 256, a quicker rise, and shards kept on the reactor | 20,400, 16,800, 20,500 | 0 | 0 | 1, 0, 0 |
| **150 ms and 128** | 17,800, 17,500, 15,000 | 0 | 0, 26, 0 | 0 |

**Stalls.** Twelve nodes on two cores, with one shard, were each stopped for 54 to 180 ms at random, for about a quarter of the time. Writes rose from 4,000 to 20,000 a second. In two runs each, v0.6.0 refused 9% and 18% of them, with a median wait of 319 and 363 ms. The build of the second row refused none, with 119 and 158 ms.

A shard's queue of 500 ms would suit slow machines better than 300. But in the window's model it had not drained a second after the load fell to half of the capacity, and a node has two seconds to be back within its limits.

## What else was wrong

- **The collector had next to no room.** Its limit gave way to a quarter above the live heap, but the runtime counts stacks and its own tables against that too. So it aimed for 3 to 5% above, and ran up to four times a second. The limit now adds that overhead. We had meant to let it give way further once the collector took a tenth of the processor. With this it took about that, so we did not.
- **A leader's table for the policy on moves** was 2.3 MB, however small the node: 100 MB for 43 leads. It now goes by the replica's share of `memory`.
- **Late probes passed for a cut link,** and caused 531 handovers. A busy leader now waits a second for that verdict. That still let 29 leads go in one run, so a strained one ignored it until its strain was gone. [That hid real cuts](../bugs/load/strained-leader-stays-cut-off.md), and it now waits 3 s.
- **A new connection passed for a stream.** Its backlog is sized by the mean of its requests, which began at the size of its greeting and moved by 1/256. Streams are slowed and never shed, so 43,000 requests timed out at their client in one small run. With a true mean of the first 256, none did.
- **Reads from memory were refused along with the writes around them,** though serving one costs little more. They now go on for as long as refusing the rest lets the connection catch up.
- **A shard that is away on a helper sends no heartbeat.** One node lost 9 leads at once that way, we think, though no pass of its reactor was seen to take 300 ms. A strained node now keeps its shards on the reactor for 250 ms after any was late by 50.
- **A strained follower** waits 150 ms longer before it campaigns. With 250 ms, a dead leader's cell in the simulation was not serving again within a lane's lease.

The small writes' longer queue first scaled up what the last 60 ms had earned. Confirmations come in clumps, so that made a link's queue 800 ms long. It now has a history of its own. A forwarding cell keeps the 60 ms, as it guards only a link.

## What it costs

Under lasting overload, a write that is let in waits up to 300 ms beyond its round trip, or 150 if processors are short, where it waited 120. A flood of small writes can queue 300 ms on a slow link, where it queued 60.

Only the home and its partner are in the answers' clock. A third region that falls behind in a flood narrows no window elsewhere, and with 128 shards writes took over a second for up to 4 s afterwards, which we put down to that.

The limits were not joined as we had planned: a large write's booking and turn, and a connection's forecast, are as they were.
