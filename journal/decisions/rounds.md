# Rounds on a grid, and hedged commits

## Problem

A node synced 600 times a second and sent 3,000 frames, nearly whatever its load, and waking for those was most of its CPU. The [rounds before](batching.md) found their own step, at 3 to 5 ms. Simply widening them doubles the cost in latency, since a write then waits at home and again at the partner.

## Options

| Option | Verdict |
|---|---|
| Widen the rounds that a partner's batch begins | A batch that comes early waits for up to a whole round. Taking it at once, with the node's own writes, makes each stray batch cause another for ever. |
| Ship to the partner before the home's commit | Hides a commit, but changes what is final. Not built. |
| **A grid of the agreed date, phased to the round trip** | Nodes already agree on the date to within their own round trip. An early or late batch is proposed at once, but alone, so it has no echo. |

With the grid, wrong clocks or a wrong round trip cost a second sync for each beat. The simulation's wall clocks are a millisecond apart, and showed just that.

## The width

My first grid was 10.7 ms wide for the 60 ms pair, and left 2 ms for a commit. That was arithmetic for a quiet machine. On a shared one a commit took 2.9 ms at the median and 8.5 at the 99th percentile, so most batches just missed their beat, and home writes' p99 was 23 ms beyond the round trip, against 13 before.

Two things came of that. A larger allowance is nearly free: a quick commit waits for it, but the p99 is made of slow ones, which do not wait. And no fixed width suits every machine. A width that each node adapts would break the grid, but half a beat does not, so a node whose commits exceed the allowance one time in ten takes twice as many.

I also suspected that syncing in step was slow on a disk that twelve nodes share. It is, but little: 64 KiB took 0.5 ms with three at once, 0.7 with six and 1.2 with twelve. Blocks that had been written before were only a fifth quicker.

## The third member

It gets its entries every 100 ms, with the frame and the sync of a round that happens anyway. A stall of the runner's disk, or the leader's, would then cost a write that long. So the leader times its commits, and sends what it holds once one is later than nine in ten. While its own sync is overdue it holds nothing back.

Holding for 100 ms at all times failed a script that destroys two members 30 ms after a write. Nothing promises that the third has it by then, but a quiet cell saves nothing by waiting, so entries now go out after a lull of 15 ms.

The heir has to be the runner, or it could not win the election. It gets that back only by acknowledging in good time. Otherwise a slow heir would take it back after each hedge, and delay every other round.

## Measurements

Twelve nodes and the generator shared a 32-vCPU AMD EPYC virtual machine, on which a sync took 1.2 ms and no build kept the write p99 within 80 ms at this rate. Builds ran alternately, three times.

```sh
homestead bench --users 100000 --warmup 2s --seconds 6 --rate 400000
```

| | Cores | Syncs a second, each node | Home p99 beyond the round trip, us-west, ms | Idle cores |
|---|---|--:|---|---|
| Before the grid (`89b382c`) | 12.4, 11.0, 11.2 | 420 to 500 | 35.0, 21.8, 21.3 | 0.40, 0.41, 0.41 |
| With it (`bd33d20`, and much else) | 8.9, 8.7, 9.0 | 355 | 21.2, 21.7, 22.8 | 0.32, 0.34, 0.31 |

Commits were slow enough there for beats to be halved throughout. So I timed that rule alone, with 50,000 users:

| | Cores | Syncs | Home p99, ms |
|---|---|--:|---|
| Halving | 9.8, 8.1, 8.0 | 350 | 34.1, 20.6, 19.9 |
| Never halving (`step` always returns the width) | 6.6, 6.8, 6.5 | 225 | 23.1, 23.1, 23.1 |

That is a fifth more CPU for 3 ms. It stays, as the p99 comes first and only slow machines pay. At 110,000 the same machine used whole beats, with 166 syncs a second and a p99 of 17.1 ms.

## What is not reached

Each of these is one run on that machine.

| Goal | Result | Where the rest is |
|---|---|---|
| 330,000 on `slow-hardware.json` within 80 ms | 99 ms | An earlier run's commits took 6.3 ms at the median, of which the emulation accounts for 3. Its syncs took 2.5 ms, so the disk was seldom free when entries came. Hiding a commit behind the trip would give back about 6 ms. |
| 126 replicas a node for 15% more than 6 | 20.2 cores against 9.0, and far over the limits | A lane then has about one write a beat, so each write pays for Raft entries of its own, at home and at the partner. |
| An idle cluster under 0.3 cores | 0.31 to 0.34 | Timers that look at free space and open files still wake a second thread. |

With 126 replicas the Raft library took 13% of the CPU and made half of all allocations. Applying straight from the log, and not asking it about idle heartbeats, cut allocations from 454 a write to 332. Replacing it would save about a tenth more, by my estimate, which is not worth owning its elections. Only one Raft group for many shards would close the gap.

## Beats from each pair's slack

The widths above spent all the slack that a built-in 80 ms left. With shipping beside the commit, the regions that are furthest from their partners now have beats of 4 ms, and a nearer pair widens its own by a third of the difference in round trips: 10.5 ms for the 30 ms pair. Halving is gone, and so is the target.

The other way was to delete the grid, and propose as the last sync ends, with the same least gaps (`2d577d2`, removed by `6eddc16`). Each row is three runs of 8 s, in turn, at 400,000 with 100,000 users just loaded, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. A star marks a run in which its host took the processors away.

| | Write p99, ms | Cores | Syncs a second, each node | Frames |
|---|---|---|--:|--:|
| **The grid** | 74.6, 74.7, 74.6 | 7.0, 6.8, 7.1 | 245 | 1,780 |
| As the last sync ends | 78.1, 76.5, 90.7* | 9.4, 8.6, 9.6* | 650 | 2,090 |
| The grid, with 3 ms for the far pair | 73.7, 73.5, 73.8 | 8.4, 7.1, 9.3 | 280 | 2,110 |
| The grid, and followers apply only at their ticks | 74.8, 73.7, 87.7* | 7.5, 6.8, 8.9* | 245 | 1,830 |
| The grid, and one runner for both of a node's cells | 85.9*, 74.6, 75.3 | 7.8*, 6.4, 6.5 | 230 | 1,280 |

- **Without a grid, a node syncs for each neighbour's round as well as its own.** Commits were 0.1 ms quicker, and all else was worse.
- Beats of 3 ms buy 1 ms for 4 to 30% more CPU. They would not reach 72 ms either.
- **One runner saves 7%, and was not kept.** It is as near as a round came to costing the same for any number of cells: one append, one answer and one letter of each kind. But the runner is the heir, so a dead node's leads would all go to one neighbour. And where a region has many nodes, a node's cells have different members anyway. It would be worth having once leads are spread again after a failure.

The far pair's home p99 is now 14 ms beyond its round trip, and the near pair's 19 to 20. Of the 14, the beat is 4, and the rest is the slower of two commits, whose p99 is 6.5 ms where a sync's is 3.8. Twelve nodes share that disk, and the grid has six of them sync in the same instant. So 72 ms needs a quicker sync, rather than narrower beats.
