# Reading old orders: the page cache first

## Problem

`orders.json` had a quarter of its requests refused at 400,000 operations a second, with cores idle. Counts inside the node showed why.

- An old order cost about 80 µs. It missed at the socket, became a call, missed again in the cell, was read with direct I/O, and ran a third time.
- Direct reads left the page cache empty, although a node's own cache is by default only a quarter of its machine's memory. Kvrocks, in the same comparison, read nothing from the device.
- The device's queue held 256 reads, or twelve pages of orders. The overflow went to as few as two goroutines for each cell, so a stall of the disk fed itself.
- Cold reads shared an admission window with other reads, and a full window made the whole connection shed load, carts included.

## Options

| Option | Verdict |
|---|---|
| Keep direct reads, and finish them at the connection | A later write on the same connection must not overtake the read, and the router is what sees to that. It would need a second copy of that logic, to save a few microseconds of the 10 to 80 that a read of the device costs. Not built. |
| Map the files | A page fault on the reactor stops every cell's heartbeats. Not built. |
| io_uring | Reads through the page cache without threads, but container runtimes block it by default. Not built. |
| **Read the page cache inside the transaction, and leave the rest to threads** | Chosen. A hit needs no call at all, for a read or for a write. |

`preadv2` with `RWF_NOWAIT` seemed to be all that a hit needs. But newer kernels start the missing read before they return `EAGAIN`, and ext4 may [wait for the file's extents](bad-disks.md) to do so. So `cachestat` is asked first. Files are opened without access times, as setting one can wait for the journal.

Linux's asynchronous reads are only asynchronous past the page cache, so they could never fill it. Eight threads now take a batch each: they call `readahead` for all of it, and then `pread`. One thread would do for throughput, but one slow read would then hold up all that follow.

## The trade-off

A miss now costs more. This is CPU for a batch of random reads that all miss, in µs, in one run each on a busy virtual machine (`go test ./internal/sys/aio -bench Batch`). The second row includes evicting the pages again.

| Reads in the batch | 1 | 4 | 16 |
|---|--:|--:|--:|
| Direct, as in v0.6.0 | 67 | 85 | 151 |
| Through the page cache | 85 | 123 | 223 |

So the page cache pays once about a third of reads hit it. A dense node serves a twelfth of what it stores, mostly recent orders, and [packs](packs.md) put sixteen of one user's in each page. A machine with no memory beyond `memory` loses.

On two regions with 3,000 users of 200 orders, 64 MiB a node and 30,000 operations a second, 15 s after a restart, bytes read from the disk fell from 1,081 to 435 for each operation. Of 0.18 old orders an operation, 0.152 came from the page cache.

## Refusals

The queue has no depth now, only an age: once its oldest read has waited 100 ms to start, requests that would join it are refused. Reads that need the disk have an admission window of their own, and when that is full only they are shed.

## Lookups in Pebble

On twelve machines with ten million users, whose carts did not all fit, lookups were 14% of the CPU. Under a quarter of that read data. The rest went to opening, and asking the filters of, each of up to forty unmerged checkpoints. That depth suits a follower, which looks nothing up. A replica now counts those probes, and merges its layers once they have cost as much as an extra merge does.

In `-bench Misses` of `storebench`, that took lookups from 13.2 to 11.1 s of CPU, and the whole from 32.5 and 33.7 s to 31.2 and 32.0. Bytes written for a write rose from 187 and 225 to 256. We had expected far more. That loop keeps the filters in the processor's cache, so its probes are cheaper than a node's. The gain on separate machines has not been measured.

## Absent members, and the slow preload

Each `ZADD` to a user's index looked its new member up in Pebble twice, as a run's repeated misses were not merged. They now are. For the lookup that was left:

| Option | Verdict |
|---|---|
| Keep the greatest name in the collection's record, as most ids only rise | Half built, and wrong. A member's bucket is shared by all names with its 32-bit hash, so a new name does not make a new bucket, and writing it blindly would lose the other member. |
| Lists, as history has | Ten bytes a member, and every checkpoint would have to note each member for them. Not built. |
| A filter for each slot | 3 GB on a dense node, nearly all for other regions' users. Not built. |
| **A filter for each collection that has had lookups in vain** | It is told of members as they leave memory, so checkpoints need no part in it. Lookups pay for the scan that makes it. |

This was also why three million orders took five minutes to preload. Each is four writes, and a quarter of them belong to eight users. A partition's writes run in order, and each that missed waited for its load before the next could even find out what it needed. With little but those eight users, 120,000 orders and 16 MiB a node, on three cores, the preload took 46 s, 44 with the page cache, and 30 with the filters and the store's new table, by when the cores were full. These are single runs, and the last does not separate its two changes.

## At full rate: still a miss

[The manual](../../docs/reference/performance.md#order-history) has four runs of `orders.json` at 400,000 on 32 cores. v0.6.0, with 160 MiB, had refused 23% of reads at 72 µs an operation. With 96 MiB and the page cache, the better run refused none, at 50 µs, and read the disk 0.02 times an operation. It missed both p99s. Without the page cache a third of reads are still refused, at 0.12 to 0.14 reads an operation.

- The preload fell only from 318 to 218 s, and now fills 22 cores. So the serial loads had hidden a second limit: twelve copies each compress an order three times, and collect it.
- Collections took 16 to 21% of the CPU. Two entries in three are dead, and each is decoded and looked up before that is known.
- Checkpoints took 13% and merges 7%, as so little memory makes checkpoints of 4 MB.
- In the runs that collapsed, loads on goroutines took 20 to 25%, and up to half of that was for lists. The nodes had just restarted, and never became warm.

## A second try at full rate

These changes followed. Each figure is seconds of CPU in a profile of 36 s at 400,000, from the two pairs of runs below.

| Change | Before | After |
|---|---|---|
| [Cheaper compression](compressing-orders.md) | 53; 57 | 21; 15 |
| Lists weigh as much as hot keys in the cache, as one takes about 400 µs to load. A full cache loads one at every fourth miss, not every sixteenth. | 7.5; 19 | 0.6; 0.9 |
| A replica warms its lists in one pass, not with an iterator for each slot | 18; 14 | Under 1; 6 |
| A collection takes up to 32 steps before it seeks a pointer, not 8. It is also [paced](pacing-upkeep.md), and so may have done less. | 58; 33 | 32; 25 |

Loads of other keys rose from 7 s to 26 in the second pair, so lists may now crowd out carts. The later build also has a cheaper way of applying writes.

The runs alternated on 32 cores, with 50,000 users and 96 MiB a node. They shared one preload, which the later build took in 144 s. Each began 8 s after a restart, with that preload's garbage still being collected. No answer was wrong.

| Page cache | Build | Reads refused | Write p99, ms | Read p99, ms | Sent late at p99, ms | Operations a core |
|---|---|---|---|---|---|---|
| Not limited | Before | None | 148; 118 | 76; 36 | 58; 25 | 20,700; 21,100 |
| | After | None | 113; 91 | 39; 24 | 32; 17 | 23,800; 24,900 |
| History evicted ten times a second, for 15 s | Before | 52% | ∞ | ∞ | 212 | 8,800 |
| | After | 39% | ∞ | ∞ | 264 | 10,700 |

**It still fails.** But most of the read tail with the page cache was the generator's. Its two workers took 1.8 to 1.9 cores to check the pages, and sent late. It now has more workers for such a workload, and the runs have not been repeated.

On two regions with a quarter of the data and memory, on eight cores of a busy host, one run at 100,000 passed, at 33,600 operations a core. Kvrocks missed both p99s there, at 23,300, and did 28,400 at 140,000. So the aim of twice Kvrocks is missed too.

Without the page cache the one disk was asked for 54,000 reads of history a second, and a sync took 7 ms. The restarted nodes never became warm, and made 33,000 lookups a second in Pebble. The smaller cluster, with 17,000 such reads, refused nothing, at p99s of 93 and 19 ms.
