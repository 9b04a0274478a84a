# Batching: in rounds that a region's nodes share

## Problem

Each proposal costs a cell a sync and a wake-up on every replica, so records must share proposals. But a write is proposed twice, at home and at the partner, and a 60 ms round trip leaves 20 ms for everything else.

## First: by urgency, or by a fixed window

- **By urgency.** An idle node proposes at once. A busy one keeps a least gap between proposals: as measured here, 2 ms if another region waits, 4 ms for its own writes, and 10 ms if nobody waits. Far regions get a batch every 20 ms. One follower is sent entries at once, and the other at each tick.
- **A fixed window.** Every proposal waits a set time after its first record. In the *plain* form, all regions and both followers are sent everything at once.

Commit `8c268bf` has the window behind `fixedWindow`, and `d0df7f3` removes it. The plain form also sets `sendToAll`, and `farInterval` to zero.

The four builds ran in turn, three times, with twelve nodes and the generator on a 32-vCPU virtual machine: the reference workload without travel, 100,000 users, 300,000 operations a second, 7 s each. The machine's neighbours grew busier each time, so compare figures in the same position.

| | By urgency | 2 ms window | 2 ms, plain | 5 ms, plain |
|---|---|---|---|---|
| Server cores | 10.9, 11.5, 11.6 | 10.8, 11.2, 11.4 | 12.1, 12.7, 12.8 | 9.4, 9.9, 10.3 |
| Disk writes, MB/s | 161, 152, 149 | 153, 150, 141 | 155, 150, 151 | 132, 133, 132 |
| Disk writes, thousands a second | 24.4, 23.9, 22.7 | 23.4, 22.9, 19.7 | 26.7, 24.1, 24.3 | 15.8, 16.1, 14.1 |
| Between regions, MB/s | 25.6, 25.6, 25.6 | 25.6, 25.6, 25.5 | 26.4, 26.3, 26.3 | 25.6, 25.6, 25.6 |
| Write p50 in us-west, ms | 68.2, 68.9, 69.6 | 69.3, 69.9, 72.2 | 69.4, 70.6, 70.6 | 72.1, 72.4, 75.6 |
| Write p99, ms | 74.0, 76.1, 80.4 | 75.8, 76.8, 82.0 | 77.7, 81.0, 84.4 | 78.0, 80.3, 87.8 |
| Passed | 2 of 3 | 2 of 3 | 1 of 3 | 1 of 3 |

Pacing by urgency was chosen. It had the lowest p50 and p99 each time, and the p99 is what limits the passing rate.

Batching far regions harder and sparing one follower are the clear gain: at the same window, they save 11% of the CPU and 2 to 4 ms of p99. Pacing by urgency is a small one. It is 1 to 2 ms quicker than a 2 ms window, for 2% more CPU.

The 5 ms window is the cheapest, by 13%, but adds 4 to 7 ms to a p99 that has about 6 to spare. CPU follows the number of syncs and wake-ups far more than the way in which they are timed.

## Then: each node on its own, or in shared rounds

Each node still kept its own pace, by then 3.5, 5 and 10 ms. So it synced for its own proposals, and again for each leader that it followed: 615 times a second, at only 110,000 operations a second.

- **Each on its own**, as above (`a400ca2`).
- **Shared rounds** (`f81438e`). A node that is sent entries must sync anyway, so it makes its own proposals then, and holds the sync for up to 1 ms for its other neighbours' entries. The nodes fall into step. Go's timers can be late by that whole millisecond, so the loop's timer became a timerfd ([`internal/sys/alarm`](../../internal/sys/alarm)).
- **A grid on the wall clock**, with every node proposing at the same instants. It was not built, since it needs clocks that agree to a fraction of a millisecond.

The two commits ran alternately, three times each, on a 32-vCPU AMD EPYC virtual machine. Twelve other commits lie between them, and the timer was not timed apart from the rounds.

```sh
homestead bench --no-travel --users 300000 --warmup 3s --seconds 15 --rate RATE
```

| Operations/s | Design | Server cores | Operations per core-second | Write p99, ms | Read p99, ms | Passed |
|--:|---|---|---|---|---|---|
| 110,000 | On its own | 9.3, 8.8, 8.7 | 11,820, 12,544, 12,665 | 76.2, 73.3, 73.2 | 2.4, 2.1, 2.1 | 3 of 3 |
| 110,000 | Rounds | 8.0, 7.4, 7.7 | 13,696, 14,807, 14,331 | 74.4, 74.1, 74.2 | 2.4, 2.2, 2.2 | 3 of 3 |
| 700,000 | On its own | 14.3, 14.3, 14.5 | 48,892, 49,045, 48,397 | 142.6, 84.5, 79.4 | 7.9, 7.5, 5.9 | 1 of 3 |
| 700,000 | Rounds | 14.8, 14.6, 14.6 | 47,462, 47,889, 47,966 | 82.6, 79.7, 80.6 | 4.3, 3.8, 3.5 | 1 of 3 |

The machine's neighbours were busiest during the first figure of each row, and most of all for `a400ca2`. No run refused anything or gave a wrong answer.

At 110,000, rounds save 13% of the CPU, by the medians, and add about 1 ms to the write p99. At 700,000 they save nothing, and cost 2% more. There the read p99 is about halved, though 2 ms of that is a generator that was less late, and the write p99s overlap.

On an Intel Xeon host that was shared with other work, one run of each at 110,000 showed where the saving comes from:

| | On its own | Rounds |
|---|--:|--:|
| Syncs a second, for each node | 615 | 322 |
| Context switches, for each node | 11,100 | 8,200 |
| Server cores | 6.4 | 5.2 |
| Write p99, ms | 70.7 | 71.7 |

We had guessed that a node synced 800 times a second, and that rounds would save 30%. Both guesses were too high: halving the syncs saved 19% on that host.

Two variations were tried there, and dropped:

- **Sending to both followers at once** in each round, rather than to one, took 5.5 cores against 5.2.
- **Rounds of 3 ms** ran alternately with rounds of 4 ms at 1,100,000. They took 14.5 and 13.7 cores against 13.2 and 12.5, for a write p99 of 74.0 and 73.4 ms against 75.3 and 74.6. That is a tenth more CPU for little more than 1 ms.

## Last: in step with the partner

A write still waited for two rounds, up to 4 ms at home and up to 4 at the partner. That left home users' p99 at 73 to 75 ms, against a limit of 75.

The second wait is avoidable. If a partner's batch may begin a round sooner than the node's own writes would, the batches set the pace, and rounds travel to and fro between the two regions. A batch then usually finds the last round old enough, and does not wait.

Each row is one run of 7 s at 1,100,000, without travel and with 150,000 users, on the AMD host. Times are in ms, and the p99 is us-west's.

| Own writes begin a round after | A partner's batch, after | A neighbour's is joined after | A late batch still joins for | Write p99 | Cores | Disk writes a second |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 4 | 3 | 0 | 73.7, 73.6 | 9.0, 9.2 | 11,800, 11,300 |
| 5 | 4 | 3 | 0 | 73.3 | 8.8 | 11,400 |
| 5 | 3.5 | 3 | 0 | 72.4 | 9.8 | 12,600 |
| 5 | 3 | 3 | 0 | 70.8, 71.4 | 9.7, 10.5 | 17,100, 17,500 |
| 5 | 3 | 2.3 | 0 | 71.5 | 9.9 | 13,800 |
| **5** | **3** | **2.3** | **1** | 70.7 | 9.8 | 14,200 |
| 5 | 2.2 | 1.5 | 0 | 70.0 | 10.5 | 16,300 |
| 5 | 1.2 | 1.2 | 1.2 | 70.2 | 12.4 | 25,400 |

We had hoped for the gain at no cost, but rounds settle near the shortest interval allowed, so there are more of them. Where joining and beginning have the same interval, neighbours miss each other half the time and sync twice. The chosen row buys 3 ms for 8% more CPU, where shortening every round had bought 1 ms for 10%. We took it, since the p99 comes first and slower hosts have no margin.

These rounds have since given way to [a grid](rounds.md).

## Why rounds

They are 13 to 19% cheaper at a low rate, where syncs and wake-ups are most of the cost, and about level at a high one. They need no clock in common.

So an idle node proposes at once. A busy one begins a [round](../../internal/core/host/round.go) after 3 ms for a partner's batch, 5 ms for its own writes, and 10 ms if nobody is waiting. It joins a neighbour's once its own is 2.3 ms old. One sync covers what it leads and what it follows. One follower is sent entries at once and the other at each tick, and far regions get a batch every 20 ms.
