# What a write and a round cost

## Problem

A write took about 26 µs at its home, where the floor is 5, and allocated 12 kB over its twelve copies. In a large cluster most batches hold one write, which then pays alone for two Raft commits and three letters. The aims were 10 µs, almost no allocation, and a round whose cost does not grow with its cells. **None of the three was reached.**

All figures are from AMD EPYC virtual machines, without profile-guided optimization. The shared one was crowded, so its times vary by a quarter between runs, and only its counts can be trusted.

## Batches of one write

Twelve nodes with 24 shards took 1,000 writes a second for 8 s, on three cores of the shared machine. Each row adds to the one above, and is one run. The counts include all that the nodes do when idle.

| | Allocations a write | Sweeps' share of the CPU |
|---|--:|--:|
| Before | 1,137 | 4.5% |
| etcd's Raft v3.6 in place of v3.7 | 608 | 8.1% |
| Entries are decoded into memory that the replica keeps. Envelopes, record headers and sync callbacks are reused. | 437 | 4.5% |
| One budget for a node's sweeps, and a call in one block | 382 | 4.3% |

CPU time did not separate these rows.

**Raft.** In v3.7 every field of a message is a pointer, and each proposal is cloned. It made about half of all allocations. Compared line by line, the two releases have the same rules for all that a group uses. v3.6 lacks a fix for stale answers to a repeated `ReadIndex`, so a group must go on confirming reads by its own heartbeats, and not by Raft's. In `BenchmarkRound`, three members commit one entry:

| | Allocations | Bytes | µs, three runs |
|---|--:|--:|---|
| v3.7 | 134 | 9,609 | 14.9, 14.6, 17.9 |
| v3.6 | 32 | 7,678 | 10.3, 12.9, 11.8 |
| and no closure or header for each append | 27 | 7,353 | 11.4, 11.2, 8.3 |

That is only 1 or 2% of such a cluster's CPU, and the price is an older release. Go back to the newer one once it has a fix that we need. Writing our own Raft would save another 6% here, and 1% with full batches, which is not worth owning it.

**Sweeps.** Each led cell could spend 0.4% of a core on looking for garbage. A node's sweeps now share what two cells' had. Short runs hardly show that, as each walk's first step comes whatever the budget.

With 48 shards and 10,000 writes a second, the cluster now makes 106 allocations and two frames a write.

## A write at its home

The profile is flat, and mostly waits for memory. A call's record is touched four times: as it is read, run, concluded and answered. The last two come a round trip later. So:

- A call, its words and its reply are one block, which is fetched ahead of its answer. Admission counts seats in an array instead of a map.
- A batch's keys are fetched just before it runs, rather than as each is parsed.
- A transaction skips the lane's unconfirmed writes if its slot has none.

On the shared machine, with two regions and half of all operations writes, the second took the running of a write from 7.8 to 7.4 µs, and the third to 6.0. Those are single runs. The first took concluding and answering from 1.4 µs to 1.1.

All three together ran alternately with their parent on a quiet machine of 32 cores: the reference workload at 1,100,000 operations a second, with 100,000 users, for 8 s. Figures are µs a write, from profiles that covered about 88% of the CPU time, and are scaled up for that. They leave out parsing, sockets and applying.

| | Before | After |
|---|---|---|
| Admitting and submitting | 3.9, 3.3, 4.1 | 3.7, 2.8, 2.9 |
| Routing and running, with the fetching ahead | 11.5, 13.0, 12.6 | 12.3, 13.1, 11.6 |
| Proposing | 2.8, 1.3, 1.4 | 1.5, 1.5, 1.3 |
| Concluding and answering | 3.9, 4.5, 4.8 | 3.7, 4.0, 3.6 |
| **All** | 22.2, 22.1, 22.9 | 21.1, 21.3, 19.4 |
| The cluster's cores | 16.2, 14.6, 14.7 | 14.5, 15.1, 14.2 |

That is 1 to 2 µs, which the cluster's total does not show. I had expected 5. With two regions and half of all operations writes, the same steps went from 12.7 to 9.1 µs. My guess is that ten reads for each write leave its code and tables cold, but these machines have no counters to show that. `shop.json` and `sale.json` have the same flat profile, with more time in copying.

| Tried or considered | Result |
|---|---|
| Leave writes in the shard's mailbox until the beat, so that they run in one batch | Running them took 1.54 and 1.53 s of a profile, against 1.45 and 1.49, with ten reads a write on the shared machine. Not kept. It was not tried on the quiet one. |
| Reuse frames and proposals | The logs' caches, batches that wait, and fetches all point into them. An earlier, unsafe trial gained 2%. Not built. They are two fifths of the bytes that a write still allocates. |
| Reuse payloads and the memory of unconfirmed writes | A seventh of the bytes, and about 0.4 µs. Runs in the background share that memory. Not built. |

## Fewer frames for each round

A node's cells send their entries to different followers, as the follower that is sent them first is also the next leader. Sending them all to one is the nearest that a round comes to a fixed cost. These ran in turn on the quiet machine, with `Plan.Reversed` ignored for the second row of each pair.

| | Cores | Frames a write | Write p99, ms |
|---|---|---|---|
| 6 shards at 1,100,000 | 14.5, 15.1, 14.2 | 0.30, 0.33, 0.30 | 85.4, 82.1, 81.8 |
| with one follower for all | 14.6, 14.4, 14.1 | 0.31, 0.29, 0.27 | 80.8, 80.4, 81.2 |
| 48 shards at 110,000 | 6.2, 6.1, 6.6 | 2.04, 2.03, 2.04 | 75.8, 75.4, 77.0 |
| with one follower for all | 5.7, 5.7, 6.1 | 1.51, 1.52, 1.51 | 73.0, 73.6, 74.5 |

Another test ran on eight other cores during most of the third row, and little of the fourth, so that gain may be overstated.

It is at most 8% and 2 ms with small batches, and about 1% with full ones. But all of a dead node's load would land on one survivor, which at 60% busy is more than it has. One leader or one group for each three nodes has the same fault, and worse. A region of many nodes gains nothing either, as a node's cells have different members there. So load stays spread.

The two could be had together if a follower that wins an election out of turn handed the lead straight on to the intended one. That was not built.

## Idle replicas

With 96 idle shards on twelve nodes, a replica still took 0.076% of a core while being profiled. Half of that is its ticks, heartbeats and beacons, and the rest is the scheduler, the collector, sockets and scrubbing. Only leases that are held by nodes rather than cells would remove the first half, and that changes the argument for every local read. The nodes also had 89 threads each. No goroutine of a replica holds one, so they are probably left from blocking calls at the start.

## The limits on a write

Joining the two kinds of permit for a link, and sending a call's allowance of memory with it, would each replace a message that format 5 has. Both forms would have to run until that format is no longer spoken, so neither would remove any code yet. They were left alone.
