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
