# A reactor for each core

**Decision.** A node has as few reactors as its load allows, and at most one for each core. Each owns some shards and some clients, and does all their work. Ownership changes only when the load does. This replaces [the crew and its shifts](threads.md#actors).

## The problem

One reactor kept its work until it was half busy, and then handed each run of a shard, and each batch of a client, to another goroutine. Every such run woke a thread, and woke the reactor again to send its frames. At 1,100,000 operations a second, twelve nodes took 16.8 cores. Moving the threshold to 90% took 23% off that, but one thread still sent every frame and joined every run, and helpers still came through Go's scheduler.

## Options

| Design | Verdict |
|---|---|
| Hand over at 90% busy | One constant, and as cheap as anything while one thread is enough. Above that it is the old design again. |
| Several small nodes on each machine | Measured, with 20 nodes of one processor each. Each pays for its own rounds, syncs and frames at any load, and a checkpoint holds its only processor. Operators would have more processes and folders. |
| A fixed reactor for each shard number, with its own connections to each peer | Not built. A lightly loaded node would pay for every reactor's frames. Leaders cost several times what followers do, and move. |
| A log for each reactor | Not built. It multiplies the syncs on one disk, changes the folder's format, and ties that to the number of cores. The shared log's locks do not show in a profile. |
| A port for each reactor | Not built. Each move would be a change of slot map for clients, and pooled clients would open more connections. Reads need no owner anyway. |
| **Parts that a balancer fills** | One reactor is exactly the old light node. No message or record changes, so peers may have any release and any number of cores. |

## What crosses threads

Writes and peers' messages still cross, through each shard's mailbox, and replies go back through each reactor's queue of clients. A write wakes nobody while its reactor keeps beats. A frame wakes its shard's reactor once, and a batch of replies the clients' reactor once. Nothing goes back to the first reactor, which only reads from peers and sees syncs end.

The mailbox belongs to the shard and not to the reactor, so a move cannot reorder calls. So does the note of which messages follow a large one.

Work that needs all cells closes a barrier. Nobody blocks at it: a reactor that is turned away serves its clients, and is woken. At first it stayed closed until every turn had ended. But the log's upkeep closes it seven times a second, so one shard's long turn would have cost every other its lease. It now gives way after 5 ms, and closes again when the long turn ends. With that wait fixed, three reactors whose turns took 12 ms were never all between turns, so the log would not have been trimmed. So the wait doubles with each attempt that fails. A long turn of the host itself then counted as many failures, and kept the others out for up to half its length. So after a chance that it has missed, only the host closes the barrier again.

Calls from other processes go straight into their shard's mailbox too, from whichever thread reads them. And only a write whose shard is led here waits for the beat. Before, one that was to be passed on waited for a beat at both nodes, unless a read came by. With only writes sent to any node, that took the median from 67.3 to 65.4 ms (one run each, six nodes).

## Balancing

The peers, the shards and 64 groups of connections stand in one line, which is cut into stretches. That keeps shards together, so they share frames, and keeps clients together, away from the bursts at each beat. A change of load moves only what is near a cut.

Loads are measured by the clock. A reactor that waits for a core looks busy too, so they are scaled down to the processor time that the process really got.

My first limits were 70% to split and 55% to merge. But jobs cost more apart than together, so a node that had once split never merged again. They are now 80%, and 72% on average over a second.

## How a further reactor sleeps

The runtime's poller has one thread. When that wakes a goroutine it runs it, and nobody watches the other reactors' sockets until some thread falls idle. An ordinary blocking call wakes the runtime's monitor instead. So a further reactor sleeps in its own epoll set without telling the scheduler, and adds one to `GOMAXPROCS` for the processor that it keeps. After 15 ms without an event it blocks in the ordinary way, so one that is no longer used costs nothing.

I tried the same for the first reactor. A profile gave its polling 5.5% of the CPU in place of 8%, but whole runs showed nothing: 1.82 and 1.77 cores against 1.83 and 1.71, and 18.1 against 17.6. So it stays in the runtime's poller, and a node with one reactor has no more threads than before. [Longer trials](../measurements/flat-profile.md#waking) later reversed that.

## Measurements

A 32-vCPU AMD EPYC virtual machine, twelve nodes, 100,000 users, 10 s, built without a profile. One run each, with the first limits. A star marks a run in which the hypervisor took over a core.

| Operations a second | Design | Cores | Write p99, ms | Read p99, ms |
|--:|---|--:|--:|--:|
| 1,100,000 | The crew | 17.3*, 14.6* | 207*, 128* | 40*, 24* |
| | The crew, from 90% | 12.3 | 84 | 7 |
| | Twenty small nodes | 14.2 | 124 | 71 |
| | Reactors, split at 70% | 15.6* | 94* | 9* |
| 1,800,000 | The crew | 18.2 | 1,618 | 142 |
| | Reactors | 17.6 | 147 | 53 |

At 1,800,000 the scheduler took 3% of the CPU, the further reactors' sleeps 3.7%, and contended locks 0.2%. Shards took 39% and clients 31%.

### With the present limits

This change alone against its parent, in turn, for 8 s. The hypervisor disturbed most runs.

| Operations a second | Design | Cores | Write p99, ms | Read p99, ms |
|--:|---|--:|--:|--:|
| 1,100,000 | The crew | 17.0*, 17.6* | 97*, 89* | 9*, 8* |
| | Reactors | 15.1, 15.0* | 83, 91* | 8, 13* |
| 1,600,000 | The crew | 17.4* | 175* | 44* |
| | Reactors | 17.6* | 131* | 52* |

**So reactors save about 13% at 1,100,000, which is less than the one run of the crew from 90% saved.** Nodes had split at that load. A thread that stays nearly full gets larger batches and warmer caches, so a limit of 90% may do better here too. That was not tried.

### Two, four and eight cores

Two regions, twelve shards and folders in memory, with ten writes to a read. To fit the machine, one node in each region was killed, and 98% of the users were in the first. Its two nodes were pinned. The build also has the flat table. One run of 8 s each.

| Cores a node | Writes offered a second | Confirmed | Cores that each used |
|--:|--:|--:|--:|
| 2 | 200,000 | 200,000 | 1.8 |
| 4 | 350,000 | 350,000 | 3.3 |
| 8 | 600,000 | 560,000 | 6.6 and 7.1 |

Eight cores carry at most 2.8 times what two do, where the aim was 3.4. The smaller nodes refused nothing, so their limits are higher still. The large ones refused with 12 to 17% of their cores idle.

## What is left

- **Calls that are passed on.** At 400,000, sending to any node took 16.9 cores against 7.1, or 2.4 times, in one run each. v0.6.0 had 1.8 on another machine. The crew was not run beside it, so reactors may have made this worse: nodes had split, and each such read then crosses threads twice. On three shared cores the ratio was 1.3 to 1.45. Each read that is passed on is a whole call, with a flat profile. One message for a batch of keys would be the cure.
- The first reactor reads and decodes all peers' frames, and answers other nodes' reads.
- At 2,200,000, twelve nodes took 18.3 cores beside the generator, and refused 1.9% of writes.
- `burst.json` at 600,000 for 20 s had write p99s of 92 and 91 ms. No commit took over 60 ms, so [the stalls](next-segment.md) did not show, and their cause is still unknown. Syncs do not overlap, so one that stalls counts once, and may hide behind a good p99.

## Leaders stay together

Once the shards were too much for one reactor, they were cut by number. Each part then had leaders and followers, sent all four frames of a round, and woke for every step of a commit. On machines of six cores a node sent 3,900 frames a second.

Now the leaders go to the other end of the line, beyond the clients, and stay together while they fit one reactor. The followers stay with the peers and the log, so an append is read, logged, synced and answered on one thread.

Six nodes in two regions, with twelve shards and 330,000 writes a second, on a crowded host:

| | Frames a second | Syncs | Cores | Write; read p99, ms |
|---|--:|--:|--:|---|
| Cut by number, two runs | 14,700; 14,000 | 1,930; 1,990 | 10.0; 9.9 | 87, 93; 6.5, 6.4 |
| **Leaders together,** one run between those | 7,400 | 1,630 | 8.3 | 86; 5.1 |

The other way was to merge the parts' frames. One part would then wait for another's turn to end, so it was not built.

## Waiting is not working

On 48 virtual machines of six cores, some nodes ran six reactors for 1.2 cores of work. Each was in a pass for 85% of the time, but mostly waited for a core. Waits were discounted only once 88% of the machine was taken, and those machines had 80%. All reactors wake at the beat, so each one more made the others wait longer, which called for another.

A reactor now reads its thread's own clock every 2 ms, and what is missing from its passes is waiting. That cannot simply be ignored: where a hypervisor takes half of every core, a saturated reactor has run for half of the time, and a second one does help. So a wait counts in full while half of the machine is idle, for nothing once 88% is taken, and never for more than the time that the reactor ran. In a model of those machines the node settles on two reactors. It was not run on them again.

**The limits stay at 88% and 82%.** Splitting at 65% took the shop's worst write p99 from 83.1 to 78.8 ms and its reads' from 7.9 to 5.5, for 10% more CPU (one run each). But the waits that it spared were [for cores](pinning.md), and not for a busy reactor. Six nodes on 13 cores, where threads hardly waited, changed their reactors every 250 ms:

| Reactors, with the first 55 to 60% busy alone | Cores | Write p99, ms (median of the spells) | Read p99 |
|---|--:|--:|--:|
| One | 5.01 | 72.3 | 3.1 |
| Clients apart | 5.55 | 72.5 | 2.8 |
| Leaders apart | 5.97 | 73.4 | 3.1 |
| Both | 6.22 | 72.8 | 2.8 |
