# What nobody waits for shares a frame, a sync or a wake-up

**Decision.** A busy node keeps patient messages for a frame that leaves anyway. A traveller's batch waits for the beat. Far regions acknowledge with their beacons. A reactor that puts off its clients no longer puts off its peers.

## The problem

[A round](one-round-a-beat.md) needs four frames and one sync. In the shop's burst a node in the US has 250 rounds a second and one in Europe 88, but they sent 1,690 and 1,110 frames, and synced 266 and 155 to 210 times. A trial build logged every message, frame and wake-up. A frame took its sender 20 µs if small and 60 to 150 if large, whatever was in it.

| Frames a second that no round needs | US | Europe |
|---|--:|--:|
| Forwarded writes, and responses that the lane repeats | 145 | 150 |
| The third member's entries, and its answers | 160 | 135 |
| Acknowledgements to far regions | 85 | 95 |
| Empty appends that follow a heartbeat, and their answers | Up to 80 | Up to 50 |
| Heartbeats and beacons, which stay | 115 | 115 |

## What was changed

- **Patience.** A frame that has only patient messages stays in the outbox. A forwarded write leaves at the next beat at the latest, as it would only wait for its home's. The third member's entries, its answers and a logged response may pass one beat. Reads are never kept.
- **The third member's batch had been urgent by mistake.** One limit sent it together with the round's new entry before the other, of the same size, could send it alone. So it was synced and answered at once, and the next sync waited half a millisecond for more from that neighbour.
- **A traveller's batch is early but not urgent.** A quiet node proposes it at once, and a busy one at its beat. That adds 2 ms on average in the US and 6 in Europe to a far write, or to a message for a far subscriber. Neither has a limit, and both have crossed 35 ms or more.
- **No acknowledgement for a far batch,** from format 8. [It had been kept](cost-of-a-frame.md#not-built) for a quiet lane whose partner has just died. That owner now asks with an empty batch.
- **A heartbeat's answer probes for a lost append** only once that should have arrived.

The last exposed an older fault. A large entry that had left the cache was read back and sent again at every tick, while its first repeat was still crossing: ten times in place of two.

In the simulation, 500 travellers' writes a second added 245 syncs and 1,370 frames to twelve busy nodes. They now add no sync and 760 frames.

## On slow machines

Where a commit outlasts a beat, two rules added frames just when they cost most. A third member's batch counted as urgent if it was not yet committed, though a hedge would follow it anyway. And a partner's late batch got a round of its own, which gains little beside such a commit. It now waits for a beat that is within half a commit.

One run of the shop changed the setting every 0.2 s, on a crowded host. These are of 23 spells each, in the burst.

| | Frames a second | Cores | Mean time abroad, beyond the round trip, ms |
|---|--:|--:|--:|
| Before | 14,700 | 8.93 | 8.5 |
| The batch stays patient | 13,500 | 8.89 | 8.6 |
| **And the late batch waits** | 12,900 | 8.78 | 8.7 |

Before the burst nothing changed.

## Ticks

Beacons fall on a beat. So one round in 25 sent its append after three beacons, two far batches and the heartbeats, which in one trace took 1.6 ms. A busy node now sends what a commit waits for, begins its sync, and only then ticks and sends the rest. The host was too crowded to time that.

## Clients

A busy reactor used to pause for 0.25 ms after a pass, deaf to everything. That delayed each of a commit's four hops, so the pause could not be longer. Peers, timers and the log's signal now have an epoll set of their own, inside the one with the clients. A reactor that has just served clients sleeps on the inner set.

One run changed the setting every 0.2 s, on a crowded host. These are medians of 18 spells.

| Clients may wait | Cores: before the burst; in it | Context switches a second |
|---|---|---|
| Never | 6.38; 10.21 | 39,300; 43,700 |
| 0.5 ms | 6.50; 10.39 | 36,300; 42,000 |
| **1 ms** | 6.09; 10.04 | 31,600; 38,500 |
| 2 ms | 6.20; 10.10 | 29,200; 38,000 |

The cost falls on a client that awaits each read before it sends the next. So the wait grows with the shards' load, from nothing below 6% of a core to 1 ms at 20%.

## Copies

A message was encoded into its shard's buffer, copied to its frame, and copied again to the socket's buffer. The first buffer dated from when shards ran on other threads. Now it is encoded in its frame, which without TLS goes to the kernel as it is. A frame that one read brings whole is not cleared before it is filled. By the profile, those were 0.9% of the CPU.

## The scheduler

Go's scheduler took 5 to 6% of the CPU. A trace of the runtime showed 450 sleeps a second on a node, over half of them in the pacing of checkpoints and merges. Each wakes three or four threads. Those now sleep in the kernel, on their own thread.

That took 5.82 cores to 5.66 before the burst, and 8.57 to 8.31 in it, at 300,000 operations a second. The trial changed the gauge of stalls and the emulated disk in the same way. They stay as they were, so the gain is less. The gauge would wake the runtime's monitor on a quiet node, and the emulator must not get cheaper than a disk.

## What failed, or was not built

The trials changed their setting every 0.2 s within a run of the shop, on a crowded host. None was committed.

| Idea | Result |
|---|---|
| Kernel slices of 0.1 or 0.5 ms for the reactors and the log's thread | Commits took 3.7 ms against 4.1 before the burst, and 8.5 either way in it. It may pay on machines that are full of checkpoints, which was not tried. |
| Pin the first reactor to a core | The same CPU, so cold caches do not come from moving. Commits took a fifth less, but only as the kernel had put busy threads together. |
| [Keep a reactor on its thread](one-round-a-beat.md#what-failed), again | 2% fewer context switches, and the same CPU. |
| Send a frame once, over UDP, or its TCP copy late | Not built. By the profile it saves 2 to 2.5%. But two copies also cut the jitter. With one, by arithmetic, a fifth of the partner's batches would miss their beat instead of one in 25. That costs half the gain, or else 0.7 ms of every write for a wider hop. |
| Less parity where loss is low | Not built: 0.3%. Coding whole vectors halved the time for a large frame instead, from 7.2 to 3.3 µs for 80 kB. |

## What it came to

**The aim was to halve what rounds, frames and syncs cost. It fell by 13%.** These are cores in `perf` profiles of 13 s of the shop, half of them in the burst, one run of each build in turn on a crowded host. `perf` itself inflates every sleep.

| | Before | After |
|---|--:|--:|
| Raft, lanes and host | 0.79 | 0.75 |
| Reactors' sleeps and polling | 0.61 | 0.57 |
| Sending | 0.55 | 0.46 |
| The log and its thread | 0.50 | 0.47 |
| Receiving, with the emulated network | 0.46 | 0.39 |
| Go's scheduler | 0.38 | 0.22 |
| All of those | 3.30 | 2.86 |

In another pair of runs, frames fell from 17,500 a second to 13,400, syncs from 2,770 to 2,250, and context switches from 52,300 to 37,500. Changes to storage share in the last, and in the scheduler's gain.

I had expected costs to follow those counts. But much of the rest goes by the bytes, which eleven copies still have to get. And no function stands out: each runs on cold caches, and takes several times what its benchmark does.
