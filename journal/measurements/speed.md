# Where the CPU and the p99 went

The aim was 1,100,000 operations a second on one 32-core host, within 80 ms, at 65,000 or more for each core. [Another page](early-figures.md) has the figures of that time, and [the baseline](baseline.md) the alternated runs against the first version. This is how we got there. Unless it says otherwise, a figure is one run, on one of two virtual machines: "Intel" or "AMD".

## The cost is waking up

We expected the twelve copies of each write to dominate. The [write-back store](../decisions/write-back-store.md) had already dealt with that. Instead twelve nodes used 10.5 cores at 110,000 operations a second (AMD), and about 17 at ten times that. At the low rate 64% of the time was in the kernel, and 38% in just switching tasks and waking them: 320,000 context switches a second.

So the design spends little on each request and counts events. Reads run on the connection's goroutine. A frame or a finished sync is handled by the goroutine that it woke.

| Step | Commit | Effect |
|---|---|---|
| Only one follower gets entries at once; proposals paced by urgency | 0f86a21 | 10.5 to 9.0 cores at 110,000 (AMD, with fewer users) |
| Huge pages for the heap | 0f86a21, removed in 8b94f77 | Lost. Clearing them was 28% of all CPU while the heap grew, on the goroutine that touched them (Intel) |
| The expiry sweep rests in proportion to its cost | 246647d | It had been 4.3% of a busy node |
| A share of the cores for each node of `dev` | 0faf1e7 | 18.7 cores with 32 threads a node, 17.5 with 3, 16.2 with 2 (AMD). Two threads raised the read p99 from 8 to 17 ms, and one collapsed |
| Loading a pipeline's memory ahead | 2ef6b55 | 57,500 and 58,600 a core without, 60,500 and 61,800 with (Intel, 800,000, alternately). On AMD, nothing: medians of 46,760 and 46,830 over three runs each |
| Proposals gather for 5 and 3.5 ms, not 4 and 2 | 33e05ff | 74,000 to 79,900 a core, and a p99 of 75.1 against 75.3 ms (Intel) |

Later steps have their own pages: [rounds](../decisions/batching.md) took 110,000 operations a second from 6.4 cores to 5.2, and saved nothing at 700,000; [passing calls on](../decisions/client-sockets.md#passing-calls-on) became a quarter cheaper.

Cache misses were a quarter of the profile, so we expected a fifth from loading ahead. It gave a twentieth, and we blamed the page walks. That was half right. Each prefetch lay between a lock and an unlock, and a locked instruction waits for the walk before it, so no two overlapped.

These steps came next, on a newer AMD host at 1,100,000, in short runs:

| Step | Effect |
|---|---|
| [A thread for writes](../decisions/log-writes.md), which the runtime need not watch | 12.2 to 10.5 cores |
| Huge pages, again | Lost. 9.8 cores against 10.5, but a write p99 of 80.7 ms against 74.6: one fault clears 2 MiB in the middle of a turn |
| [Rounds in step with the partner](../decisions/batching.md#last-in-step-with-the-partner) | 3 ms off the p99, for 8% more CPU |
| Addresses gathered under the locks, and prefetched together outside them | 11.4 and 11.6 cores to 10.3 and 10.1, alternately. Prefetching fell from 9.8% of the profile to 4.1% |
| Profile-guided compilation | Not kept. Three pairs gave +6%, −18% and +6% on a host that grew busy, which does not justify a profile to keep current |

## A busy machine flatters the figure

With twelve other cores kept busy, the same load cost 10.0 to 11.0 cores, or 100,000 to 110,000 operations for each. On the idle machine it cost 13 to 15. Waking a halted processor is dear, and a late wake-up finds a larger batch. We nearly reported the first figure. Only idle machines count.

## The p99 is the disk

At 1,100,000 operations a second nearly every second had a write p99 of 72 to 74 ms. The nodes write about 400 MB/s of log and 200 MB/s of checkpoints, all to one virtual disk. That disk takes 1.6 GB/s, except for spells of five seconds or more at about 500 MB/s, which `dd` meets too. In a spell, syncs take 25 to 50 ms, and a minute's p99 is lost.

| Tried | Effect |
|---|---|
| Fewer zeros written ahead in new log segments | Kept |
| One checkpoint at a time, paced, at sizes spread at random; paced compactions | Kept. Equal loads had made all 72 replicas save at once, at 2 GB/s |
| Keeping 640 MiB of log rather than 2 GiB, to reuse blocks sooner | No better: it forces more checkpoints |
| A [window on writes](../decisions/overload.md) | A spell now costs latency, where it used to cost leases |

### What the spells are

A small program settled it: twelve writers, each with direct writes and a sync about every millisecond.

| Written | Result |
|---|---|
| 600 MB/s, always to new blocks | A spell after 22 GB, with syncs of 100 ms |
| 600 MB/s, around 13 GB | None in 76 s |
| 600 MB/s, around 2.4 GB | None in 70 s, and syncs of 0.7 ms rather than 1.2 |
| 250 MB/s, always to new blocks | None in 100 s |

So what counts is not speed but how many different blocks were written lately, presumably to a cache in the physical host. Twelve logs of 2 GiB were 24 GB by themselves, and the preload writes 12 GB of tables.

| Tried, at 1,100,000 with a million users | The minute's write p99, ms |
|---|---|
| Before | 289, 451, 1,896 |
| [Recycling the log](../decisions/node-log.md#how-much-to-keep) as soon as nobody needs it | 229 |
| Background writes rest 32 times as long as they take, so they yield on a slow disk | 210. Checkpoints fell behind, the log grew, and the spell was longer |
| Rests of 8 times, and a checkpoint every 32 MiB rather than every 100 | 105 |
| That, with the later changes | 82, 90 |

We had expected yielding to be the cure. It helps only while checkpoints still keep up, because they are what lets the log be recycled. The same change ended the slow seconds that had followed a preload at 110,000, where two runs in three had missed.

On the newer host the same program met no spell at all at our rates, minutes after the cluster had met one. So spells also depend on the physical host's other tenants, and we can only write less, not prevent them.

### The sweep

The worst seconds of a spell coincided with bursts of 7,000 reads a second, in a run whose data was all in memory. They were the sweep for expired keys. A step visited 500 slots, and each visit read a block from every layer, up to 24 of them. Its rest was meant to be in proportion, but had a cap. A step now covers what takes 5 ms. Reads fell to about 100 a second, and the 3.7% of CPU went with them.

### Merges

In a ten-minute burst, all replicas reach 24 layers at about the same time. For the minute that they merge, the write p99 is 80 to 110 ms while reads are unharmed, so it is the syncs. We suspected the discarding of deleted tables, and paced deletions. We then suspected the kernel's 8 MiB of readahead on each of 24 inputs, and bounded that. Neither changed anything. Later we ended the sweep's bursts, bounded readahead again, and let a node run one merge at a time at a quarter of the pace. That spread the merging over 160 s, and its worst windows still miss. Our remaining guess is that old tables have left the physical host's cache, and that one virtual device makes syncs wait for its reads.

### Not built

Logging a cart's change rather than its new value would save about 35% of the log, but then a follower must read the old value, which it otherwise never does. A third replica that logged nothing while the other two are healthy would save a third.

## What is left in the profile

At 1,100,000 (AMD): the host's turns 36%, clients' connections 27%, checkpoints 14%, the scheduler 11%, the log's writes 5%. About a quarter of the whole is in the kernel, and most of the rest is waiting for memory.

A follower scatters each write to its slot as it arrives, and reads it all back for the checkpoint. Keeping batches whole until then might save 4%. It was not built, as an heir needs them scattered.

## After the new store and request path

The aim was twice v0.3.0's work for each core at 110,000, 400,000 and 1,100,000, and Valkey's at 400,000. [The next section](#the-figures-of-v040) has the figures of 29d1ce5: by the medians, 2.3 times at 110,000, 1.5 at 400,000, and 0.54 of Valkey's.

Higher rates were last timed at 365084d, in three alternating runs of 12 s with a million users:

| | Operations a core-second | Write p99, ms | Writes refused |
|---|---|---|---|
| v0.3.0 at 1,100,000 | 66,500; 72,600; 71,800 | 1,246; ∞; ∞ | 0.05%; 2.4%; 1.1% |
| 365084d at 1,100,000 | 73,100; 77,900; 78,500 | ∞; 242; ∞ | 11%; 0; 19% |
| 365084d at 2,200,000 | 102,500; 119,900; 101,700 | ∞ | 47%; 64%; 46% |

No lead moved in any of the new build's runs. One at 2,200,000 had 6,276 attempts of unknown outcome, and their cause was not recorded. Writes were refused with half of the cores idle. At 8.7 kB of disk writes for each, 1,100,000 needs 870 MB/s of one shared disk, so we suspect that, but did not probe it.

What was saved is the cost that does not grow with load. The rest is flat. At 1,100,000, by `perf`: clients 28%, checkpoints 16%, applying 12%, the shards' other work 13%, peers 8%, the scheduler 5%, the collector 5% and the log 4%. The largest single cost is missing the processor's cache while walking records, and memtables' chunks are a third of all bytes allocated. Go's own profiler falls into step with the generator's tick, and showed clients as anything from 15 to 50%.

## The figures of v0.4.0

One 32-vCPU AMD EPYC virtual machine, three alternating runs each, with figures past the limits in bold. The generator then shared the nodes' cores and did not wait for the preload to be saved, so these do not compare with [today's](../../docs/reference/performance.md).

### The reference workload

    homestead bench --rate RATE --seconds 12 --warmup 5s

This is a million users, with travel, measured just after they were loaded. Nothing was refused.

| Operations/s | Release | Write p99, ms | Read p99, ms | Operations per core-second |
|--:|---|---|---|---|
| 110,000 | v0.4.0 | **80.8**, 76.1, 75.5 | 4.5, 2.4, 2.2 | 20,400, 28,900, 30,300 |
| | v0.3.0 | **93.6**, **89.2**, **90.2** | 2.6, 2.6, 2.9 | 12,300, 12,500, 13,200 |
| 400,000 | v0.4.0 | **112**, **100**, **132** | **11.1**, 4.7, 4.3 | 41,900, 46,400, 54,300 |
| | v0.3.0 | 78.0, **85.0**, **103** | **10.6**, 9.8, **10.2** | 31,800, 30,600, 34,900 |

At 400,000 the slowest writes [wait for the shared disk](write-tail.md), which is still saving what was loaded. Even in calm seconds the p99 is about 3 ms above v0.3.0's, as rounds are wider. At 1,100,000 neither release passes on this host.

Much of a node's cost is the waking that each round of replication takes, whatever it carries. So work per core is lower at low rates. An idle cluster of twelve uses 0.31 to 0.34 cores in all.

### Order history

    homestead bench --workload workloads/history.json --users 50000 --memory 160MiB \
        --rate 400000 --seconds 15 --warmup 4s

Each user has 50 orders, which come to about ten times a node's memory. The system's page cache was not limited.

| Release | Write p99, ms | Read p99, ms | Operations per core-second |
|---|---|---|---|
| v0.4.0 | **88**, **85**, **89** | **13**, **11**, **13** | 34,000, 35,600, 34,500 |
| v0.3.0 | **177**, **113**, **102** | **40**, **17**, **15** | 18,500, 19,000, 19,400 |

### Beside Valkey

    go run -C tools/compare . -stores homestead,valkey -rates 400000 -users 300000 -seconds 10 -warmup 3s

This is a lighter workload, without travel, tokens or `ONCE`, at 400,000 operations a second. Homestead keeps twelve copies and Valkey five. Valkey's data must fit in memory, its readers see writes that may yet be lost, and its failover is not fenced.

| Store | Write p99, ms | Read p99, ms | Operations per core-second |
|---|---|---|---|
| Homestead | 79.8, 78.3, 79.4 | 5.0, 4.5, 4.6 | 45,700, 46,800, 47,900 |
| Valkey | **84.7**, 79.2, 78.0 | **16.0**, **16.8**, **12.0** | 86,400, 84,800, 87,100 |

## After patches, actors and early shipping

[The manual](../../docs/reference/performance.md) has the runs, of c081410 for the reference workload and c617fa0 for the rest on one host. By the medians, against v0.4.0, the write p99 fell by 6.3 ms at 110,000 and 6.5 at 400,000. Work for each core is 0.93, 1.20 and 1.04 times as much at 110,000, 400,000 and 1,100,000, and 0.71 of Valkey's.

At 110,000 the nodes sync a third more often than before, which probably is the loss. At 1,100,000 the kernel took 3.8 to 4.0 µs an operation against 3.1 to 4.0, which offsets part of what was saved above it. Neither was profiled. The second run at 110,000 wrote and allocated nearly twice as much as the others, so it may have begun while the preload was still being saved.
