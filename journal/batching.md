# Batching: by urgency, not by a fixed window

## Problem

Each proposal costs a cell a sync and a wake-up on every replica, so records must share proposals. But a write is proposed twice, at home and at the partner, and a 60 ms round trip leaves 20 ms for everything else.

## The options

- **By urgency.** An idle node proposes at once. A busy one keeps a least gap between proposals: as measured here, 2 ms if another region waits, 4 ms for its own writes, and 10 ms if nobody waits. Far regions get a batch every 20 ms. One follower is sent entries at once, and the other at each tick.
- **A fixed window.** Every proposal waits a set time after its first record. In the *plain* form, all regions and both followers are sent everything at once.

Commit `8c268bf` has the window behind `fixedWindow`, and `d0df7f3` removes it. The plain form also sets `sendToAll`, and `farInterval` to zero.

## Measured

The four builds ran in turn, three times, with twelve nodes and the generator on a 32-vCPU virtual machine: the reference workload without travel, 100,000 users, 300,000 operations a second, 7 s each. The machine's neighbours grew busier with each round, so compare figures in the same position.

| | By urgency | 2 ms window | 2 ms, plain | 5 ms, plain |
|---|---|---|---|---|
| Server cores | 10.9, 11.5, 11.6 | 10.8, 11.2, 11.4 | 12.1, 12.7, 12.8 | 9.4, 9.9, 10.3 |
| Disk writes, MB/s | 161, 152, 149 | 153, 150, 141 | 155, 150, 151 | 132, 133, 132 |
| Disk writes, thousands a second | 24.4, 23.9, 22.7 | 23.4, 22.9, 19.7 | 26.7, 24.1, 24.3 | 15.8, 16.1, 14.1 |
| Between regions, MB/s | 25.6, 25.6, 25.6 | 25.6, 25.6, 25.5 | 26.4, 26.3, 26.3 | 25.6, 25.6, 25.6 |
| Write p50 in us-west, ms | 68.2, 68.9, 69.6 | 69.3, 69.9, 72.2 | 69.4, 70.6, 70.6 | 72.1, 72.4, 75.6 |
| Write p99, ms | 74.0, 76.1, 80.4 | 75.8, 76.8, 82.0 | 77.7, 81.0, 84.4 | 78.0, 80.3, 87.8 |
| Passed | 2 of 3 | 2 of 3 | 1 of 3 | 1 of 3 |

## Why by urgency

It had the lowest p50 and p99 in every round, and the p99 is what limits the passing rate.

Batching far regions harder and sparing one follower are the clear gain: at the same window, they save 11% of the CPU and 2 to 4 ms of p99. Pacing by urgency is a small one. It is 1 to 2 ms quicker than a 2 ms window, for 2% more CPU.

The 5 ms window is the cheapest, by 13%, but adds 4 to 7 ms to a p99 that has about 6 to spare. CPU follows the number of syncs and wake-ups far more than the way in which they are timed.
