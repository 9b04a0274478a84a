# What twelve copies pay to keep a write

## Problem

Applying, checkpoints, merges and collections were over a quarter of the shop's CPU, 39% of a burst's on separate machines, and 60% of `orders.json`'s after its preload. The aim was to halve that. **It is met for collections and for a follower in the benchmark, and missed in a running shop,** where the gain is about a fifth.

## How it was measured

The host was a crowded virtual machine with AMD EPYC cores, on which two runs of one build differ by more than these changes. So half of a cluster's nodes ran each build, through a script given to `bench --binary`, and `pprof -focus` took the one profile apart by the program's name. These are seconds of CPU in six nodes, for `shop.json` at 400,000 with emulated disks. Each pair of columns is one run of 40 to 44 s, so compare only within a pair. Differences under 0.4 s are noise.

| | Before | First changes | | First changes | Trims |
|---|--:|--:|---|--:|--:|
| Leaders applying | 8.1 | 7.5 | | 8.7 | 8.0 |
| Followers, on the reactor | 3.1 | 4.0 | | 4.8 | 5.1 |
| Followers, in the backlog's worker | 8.3 | 5.2 | | 5.2 | 5.4 |
| Checkpoints | 14.7 | 16.8 | | 18.0 | 16.9 |
| The first use of memory | 5.4 | 2.6 | | 3.8 | 3.7 |
| Lookups in tables | 3.0 | 0.4 | | 0.4 | 0.5 |
| Walks for overdue keys and vacant headers | 2.2 | 1.1 | | 0.9 | 0.3 |
| Censuses | 0.4 | 1.7 | | 1.3 | 0.8 |
| Go's scheduler, for all causes | 6.1 | 4.8 | | 4.9 | 4.4 |
| **These together** | **51.3** | **44.1** | | **48.0** | **45.1** |
| The whole node | 158.7 | 149.0 | | 162.7 | 161.1 |

Checkpoints and censuses look worse after the first changes partly because the preload, 45 MB a shard, no longer fills a checkpoint and so is saved during the measurement. The kernel's writes rose by 15% with it.

## The changes

| Change | Gain by itself | Cost |
|---|---|---|
| **A backlog is sorted by slot and name.** Writes before a key's last put are dropped, and its patches are spliced in a row and hashed once. If that hash fails, they are applied one by one as before. | With the next row, in `BenchmarkSaving`'s shop: the worker went from 457 ns a write to 230, and to 190 with four times the backlog. | The reactor hashes each name. A follower no longer notices a patch that does not fit if the key is then overwritten, which leaves no difference. |
| **A follower indexes no history and no `ONCE` id** until somebody looks for one. They are copied once, into the blocks that the checkpoint reads. | Saving went from 851 ns to 680 there. | A flag for readers without the lock. A new leader indexes each slot at its first such read, in 3 ms at most. |
| **A leader caches only its own lanes' history.** | Half of the first use of memory. The cluster's peak fell from 15.8 to 13.5 GB in runs of 24 s. | A traveller's first read of a new order is from its file. |
| **A leader remembers a key that has left history.** Its list can only say that the key may be there. | Lookups in tables fell from 2,400 a second to 280, at 85 µs each. | 48 bytes of history's cache for each |
| **Checkpoints every 56 MB of log,** not 28 | Tables for one shard of the shop came to 28 MB in place of 47, and merges come half as often. In the nodes' CPU it did not show. By our arithmetic the pace had already stretched the burst's checkpoints to about 50 MB. | A restart replays twice as much, and more memory is dirty. |
| A checkpoint loads the next slot's records ahead, and keeps its placements' memory (`8cf930e2`). Applying loads a new record's whole block ahead (`96578dbc`). | Not shown. [Without both](../measurements/the-shops-account.md#small-changes), checkpoints took 12% more and applying 1%, but checkpoints differ by as much between like builds. | |
| A checkpoint keeps its turn while it rests for the disk (`2aa85117`). Those side by side had handed the processor over after every step. | Not timed by itself | Another checkpoint may wait 20 ms for that turn. |
| A history file's entry is made in its write buffer | Checkpoints took 11.7 s against 12.1, which is near the noise. | |
| **Background work sleeps less.** A spell is 4 ms, a rest for the disk counts as one, and a rest under 1 ms is carried over. | A quarter of the scheduler's time, and `Breathe` from 0.8 s to 0.3 | A goroutine may wait 4 ms for a processor that such work has. |
| A scan of a slot that is known to have no members reads no table. The walk for vacant headers rests four times as long. | The walks' row above | Headers of empty partitions stay longer. |
| A census rests in proportion to the node's shards. Each had taken a hundredth of a core. | The censuses' row | A little garbage is found later. |
| **Merges read up to 256 KiB at once,** past the page cache | Not shown. Reading was 12% of a merge here either way. On separate machines it had been 24%, in page faults and system calls. | The file is opened for each piece, to spare descriptors. |

In one run of `node-kill.json` at 900,000 with all of these, shards were writable 0.48 s after the kill, and the node was ready 5.6 s after its restart.

The first design kept a follower's orders in the backlog's own buffers until the checkpoint. A reader that came during a checkpoint would then have had to add them to a frozen memtable. Listing them in the memtable and leaving out only the index has most of that gain, and changes nothing for scans, snapshots or the checkpoint.

## Collections

In `orders.json` two thirds of a collection went to looking up pointers. Entries come by user and then by age, so each megabyte of a seller's 100,000 orders was a search of all that seller's pointers. `BenchmarkCollection` has no seller so large. These are µs of CPU for an order that stays, with merges, from one run of the three builds side by side.

| | Half deleted | Each changed twice |
|---|--:|--:|
| Before | 8.3 | 15.8 |
| Batches of 6 MiB that keep orders compressed, and fewer steps before a seek that is needed anyway | 8.7 | 14.7 |
| And the census notes live entries, and a pack keeps its entries' dictionary | **5.6** | **8.8** |

[Marks had been given up](packs.md#collecting-without-marks) because they grew with the shard. The census reads every pointer anyway, so noting them is free, and it stops at the newest 16 GiB, where the garbage is. They only spare work: what they leave is still looked up, and dead entries' checksums are still verified.

In a small run of `orders.json` on the real disk, with two regions and 64 MiB, collections were then 4% of the CPU, checkpoints 4.5% and merges 1%. Its target, with twenty times more data than memory and beside Kvrocks, was not run.

A pack had learnt its dictionary from its first 64 KiB, which are a few users' orders. That often beat the shared one on the sample, so every order was compressed again.

## What gained nothing

| Trial | Result |
|---|---|
| A matcher that compares and copies in fixed strides, with one unforeseeable branch for a match (`9c7f0c8b`) | 1.6 to 1.9 µs for a JSON order against 1.6 to 2.1. With every second byte, 1.5 to 1.9, for 1% more bytes. |
| Merges that write the older format of tables, by rows | 0.18 s against 0.16 |
| Load a backlog's records twenty writes ahead, and not a window at a time | 5.4 s against 5.2 |
| Load the memory that a follower's writes are copied to (`ecb13c1e`) | 3.1 s against 3.0 |
| Give checkpoints an eighth of the disk sooner, so that less waits in memory (`6f47ffd0`) | The first use of memory took 3.6 s against 4.0, and checkpoints 16.8 against 16.4. |

| Rejected, without being built | Why |
|---|---|
| Leaders defer other regions' writes too | Travellers read those at once, so it needs a filter of partitions on every read. It would gain about 1.4%. |
| The owner compresses an order for all copies | The dictionary would be replicated data that holds users' text, which erasing, splits, backups and feeds must all follow. It would gain up to 4% with JSON at full size, and nothing in the shop. |
| One member builds the files | A follower's checkpoint is now 0.8 µs a write, of which it would keep half. Sending and receiving the bytes costs about the rest. |

## What separates us from the floor

| µs a write, over twelve copies | Now | Floor |
|---|--:|--:|
| Applying | 10 | 4 |
| Checkpoints | 10 | 5 |

I had expected the benchmark's figures in a node. There a leader takes 0.5 µs for a write, and in a node 1.2. A write touches about ten pages of memory that the processor has forgotten, and on this host each seems to cost a walk of two page tables. The time is in stores to fresh blocks and in loads ahead, and in no one function. A quarter of a checkpoint is the kernel's filling of emulated files.

## A second attempt, which gained about one percent

On Xeon cores, applying and checkpoints took 30% of the shop's CPU, or 28 µs a write. A leader took 1.7 µs for another region's write, a follower 0.9, and a checkpoint 1.0 in each copy. There a core reads cold memory at 8 GB/s, and waits 30 ns for each miss of a batch, so a patch of a cart of 2 kB costs 0.3 µs before any work. **The floor of 9 µs is still missed.** Figures are seconds of CPU in six nodes, with half of the nodes on each build.

| Change | Gain by itself | Cost |
|---|---|---|
| A follower loads the memory that it is about to copy a backlog to | 0.89 to 0.38, of 102, all on the reactor | |
| The sort clears its scratch memory first, which loads it in order | 0.61 to 0.33 | |
| A former leader drops its cached history at its next checkpoint. While a slot had any, each checkpoint indexed all its new orders and ids, only to remove them. | That was 0.7% of the CPU on 48 machines whose leads moved. It has not been run there again. | A lead that returns reads those orders from their files. |

| Trial | Result |
|---|---|
| Find a block's size from its record, and load the next free block ahead (`d4c6d5ac`) | Applying took 11.0 s against 11.4, and checkpoints 14.4 against 13.8. Nothing with 600,000 users in `BenchmarkSaving`. |
| Load ahead into the second cache, whose queue is longer | In a test in C, from 15% quicker to a third slower. The limit is the core's bandwidth. |
| A backlog twice as large | 15% of the worker in `BenchmarkSaving`, which is 0.6% of the shop, for twice the work at a takeover |

**Leaders still apply other regions' writes at once.** Deferring them would save about 2% of the shop, and 1.2% at full size. Users of every region share each slot, so draining a slot at each read would drain nearly all. Going by the header's lane misses what partitions share, such as the index of deadlines. A filter of names is safe only if the slot's lock is taken to queue a write, which takes back a quarter of the gain.

### Cold reads are not the read p99

About 370 of the shop's reads a second go to history files, and each holds up the replies behind it. A trial build timed them, and every call of the store on a reactor, for 13 s of the burst on a busy host. A cold read took 0.27 ms at the median and 1.4 at p90. Only 126 took over 3 ms, and those delay under 0.1% of reads. Passes of over 3 ms came to 2,805 ms, of which applying, lookups and slots' locks were 130.

### Large values

A `SET` of 20 kB took 720 µs over six replicas, on tmpfs. System calls were 38% of that, and copying 20%. No step of the store stood out, apart from collecting the overwritten values, at 12%. `HGETALL` of 2,000 fields took 0.6 ms from a memtable and 1.1 from Pebble. A call that leaves the loop scans Pebble even if the members are cached, as the cache has no order. Letting it use segments might halve that, and was not built.
