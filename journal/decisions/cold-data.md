# Cold data: who waits for the disk

## Problem

Three failures turned out to be one.

- On separate machines with 40 million users, overload set off elections that outlasted it. A profile showed the host's goroutine inside Pebble.
- The test that freezes a disk failed about one run in ten, because the node never logged that its disk was frozen. The goroutine that would have said so was waiting for it.
- Killing a node at 770,000 operations a second left its users with waits of over a second for four seconds, although the election took under half of one.

We had meant to keep the disk off the host's goroutine, by having each connection look its keys up first. That missed two things. A lookup held its slot's lock while it read, and applying an entry needs that lock. And calls from other regions, or ones that had been held, came with nobody to look ahead for them.

## Options

**Bound each turn by time** (commit 044b941). It limits how many misses a turn makes, but not how long one takes. The elections stayed.

**Look ahead harder.** Any guess at what a program will read has exceptions, and eviction can undo it. We did not build more of it.

**Let the transaction fail instead** (kept). On the host, a transaction stays in memory. A key that is not there seems to be missing, and the run goes on, to collect more misses. Its result is thrown away, a loader fetches the misses, and it runs again. A hit costs nothing extra, and no command needs to know. Other goroutines read the disk the same way, between runs, with no lock held. A load checks that no checkpoint of the slot has ended meanwhile, or it could cache a value that had just been replaced.

The frozen-disk test went from 4 failures in 40 runs to none in 40. One exception is left: a write that scans, or that is still cold after eight rounds, reads the disk on the host.

## A pipeline on a slow disk

Connections still read the disk themselves, since that needs no wake-up. But they did so one key after another, and nothing could refuse the requests queued in the socket behind.

We offered twelve nodes on ten cores, with 192 MiB of cache each, 1,000,000 operations a second, over twice what they could pass:

| | Answered a second | Leases lost | Users |
|---|--:|--:|--:|
| Connections always read the disk | 288,000 | 1 | 1,000,000 |
| Only while lookups average under 200 µs, and yielding every 128 requests | 742,000 | 0 | 600,000 |

These are one run each, and the second had less data, so the ratio flatters. What carries over is that slow lookups go to the loader, which has many under way, and refuses once its queue is 100 ms long. A processor that is short also makes lookups slow, so the same rule covers it.

## A cold leader

Followers kept no cache, to leave memory to the cells that a node leads. Tables are written past the system's cache too, so a new leader's every first read went to the device.

We gave the *heir*, the member that would lead next, a cache too (commit 54a8a6a). It keeps what it checkpoints, and indexes that on the checkpoint's goroutine, so the host pays nothing. It is also the follower that is sent entries first: otherwise its log is the shorter one, and it loses the election.

| After a kill at 770,000 | Write p99 in the next four seconds, ms | Users |
|---|---|--:|
| Cold | 434, 1,209, 1,705, 74 | 1,000,000 |
| Warm | 505, 116, 74, 74 | 500,000 |

But a node then caches two thirds of its shards rather than one. At 1,100,000 operations a second with a million users, the cluster's memory rose from 27 to 42 GB, its cache overflowed within two minutes, and one run in three at 110,000 missed its p99, though checkpoints that lagged had a part in that. So the heir now gets only memory that is easily spared: up to a quarter of the cache. A node that is fuller than that fails over cold, as before.

We tried half of the cache later (`4413a05`), and went back. With it, a kill at 770,000 with a million users cost one second, and the minute passed in one run of one with the changes below. Without, it costs two or three, and the minute misses on a slow host. But at 1,100,000 the cluster's memory rose from 26 to 40 GB, a core did 95,000 to 105,000 operations a second rather than about 116,000, and the p99 rose for several seconds as the cache filled. On these virtual machines the first touch of a page is dear, and dearer when the physical host is short of memory.

Both cells that a node led also had the same heir, which then led four. The order of succession now alternates between them.

The planned case is free of that trade. A replica that leads, or is about to be handed the lead, reads its shard into memory if it fits, and the handover waits for it. Eviction keeps every live record for as long as they all fit.

Our first version repeated that reading every minute, and visited slots that it already had. All 48 replicas did so at once, and stalled the disk for a second. We took the first two stalls for the host's, until we saw that they were 60 s apart.

## A node that returns

With a warm heir, the kill cost one second and the restart four, with write p99s of 680 to 960 ms. The leaders sent 20 s of log as fast as they could read it, and the returning node wrote it as fast as it came.

A fixed pace would be too slow for some loads and too fast for others. So a member catches up at three times the rate at which its cell is applying entries, and needs at most half as long as it was away. A cell that applies nothing is idle, or needs that member for a quorum, and sends at full speed. Pacing alone brought those seconds to 100 to 260 ms. With the heirs shared as well, on a quieter disk, they were 70 to 90 (one run each).

Pacing uncovered a wrong assumption. A member called itself settled once it had applied all that it had been sent, and was handed the lead 3 s later. One that woke from a pause was by then still seconds behind, and its cells stopped for about a second. The leader now also compares the member's position with its own.

## Making room

Replaced records stayed in the cache until it was full. Then the oldest chunks went first, which were nearly all live, and were copied for nothing. A trace showed a checkpoint's goroutine doing that for 100 to 300 ms, 20 ms at a time. With two of them and the garbage collector, calls waited 16 ms for a thread.

That work now sleeps after each millisecond, which alone did not remove the slow seconds. Each chunk also counts its live bytes, so one that is three quarters live is passed over, and the rest are reclaimed as soon as a third of the cache is waste.

## Layers

Each checkpoint adds a layer that a miss must probe. With 192 MiB a node and 400,000 operations a second, lookups in Pebble were 21% of the CPU, and only a seventh of that was reading blocks. Merging at 10 layers or at 24 made little difference, 13.0 cores against 12.6. But at 24 the merges, when they came, swamped the disk. We merge at 24, which rewrites the least, and rest 256 times as long as each write takes, halving that for every three layers more.
