# Leave the kernel's scheduling alone

**Decision.** A node sets no priority or time slice for its threads. Its refusals on small virtual machines come from a lack of processor time, and no order of running cured them.

## The problem

In the burst on [twelve machines of four cores](whole-load.md), nodes refused 3% of writes while about one core of each was idle. A sample of each second showed:

| For one node | At the peak | In the burst | While Pebble compacts |
|---|--:|--:|--:|
| Cores that it used | 1.2 | 1.65 | 2.4 |
| Cores that the machine's software network used | 1.2 | 1.2 | |
| Idle cores | 1.5 | 1.0 | 0.3 |
| Threads waiting in the kernel's run queues | 1.0 | 2.2 | 5.9 |
| A sync, ms | 0.8 | 1.9 | 11 |
| A commit, ms | 5 | 14 | 38 |

Refusals came while a compaction ran, for up to 8 s, or while the host took over a core. So the guess was that reactors queue behind background work.

## The trial

A build changed its settings every 12 s, on all nodes at once, through 200 s of the burst with 6 million users. Each setting had two turns or a little more, and the first 3 s of each were left out. These machines had older processors, and were saturated throughout.

| Setting | Refusals a second on each node | Median commit, ms | Median wait beyond the round trip, ms |
|---|--:|--:|--:|
| As it is | 14,500 | 26 | 104 |
| Slices of 300 µs for all threads | 15,200 | 28 | 111 |
| Checkpoints and compactions under `SCHED_IDLE`, with four more Go processors | 11,900 | 26 | 101 |
| Both | 11,900 | 26 | 127 |
| Under `SCHED_BATCH` at nice 10 instead | 14,600 | 26 | 98 |
| At most two reactors | 35,900 | 25 | 108 |
| The same, with `SCHED_IDLE` | 28,800 | 24 | 105 |
| A beat of 8 ms, with `SCHED_IDLE` | 10,300 | 24 | 87 |

Only the limit on reactors clearly differs from the rest, and it is worse. An idle thread can also hold a slot's lock while it starves, so that class would need a large gain to be worth having. The trial says nothing about latency below saturation, and threads were not pinned.

What remains is to use less processor time, and to spread compactions out.

## Fewer packets, and pinned threads

A node on these machines sends some 11,000 packets a second, of which 4,500 are frames to peers, and the software network turns each into five. Their kernel also keeps woken threads on few cores. Two more trials switched settings every 12 s, on the same twelve machines with 10 million users. Each setting had two or three turns in each phase.

| Setting | Peak: cores | Frames a second | Median wait beyond the trip, ms | Burst: refusals a second on each node | Median commit, ms |
|---|--:|--:|--:|--:|--:|
| As it is | 1.25 | 3,200 | 18 | 5,000 | 19 |
| Every reactor pauses for up to 1 ms | 1.15 | 2,600 | 21 | 4,200 | 20 |
| A pass every 2 ms | 1.07 | 1,900 | 23 | 7,000 | 21 |
| Beats 12 ms wider | 1.19 | 2,300 | 18 | 4,500 | 18 |
| Those beats, and a pass every 4 ms | 0.89 | 1,300 | 41 | 9,700 | 21 |
| Second trial, with [evenly paced checkpoints](pacing-upkeep.md): as it is | 1.29 | 3,000 | 22 | 5,400 | 20 |
| Each reactor pinned to a core | 1.28 | 3,000 | 19 | 4,500 | 16 |
| The generator sends every 4 ms, not every 1 ms | 1.30 | 2,900 | 20 | 2,600 | 18 |
| Both | 1.28 | 3,100 | 20 | 2,400 | 13 |

Fewer passes save processor time, but lose more in latency and throughput. Pinning gains a little here, and would lose much wherever nodes share cores. Larger batches from the generator help most, but would only flatter the result, so it keeps its 1 ms.

The machines themselves differed more than any setting did. Under the same burst, one node took 1.6 cores and refused nothing, while another took 2.1 and refused throughout.
