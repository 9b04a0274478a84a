# What it costs to save

## Problem

Checkpoints were a sixth of a node's CPU. A node wrote one at a time, all twelve copies built the same bytes, and after a bulk load they stopped resting and [delayed the log](../measurements/write-tail.md).

In a profile of the reference at 400,000 operations a second, they took 2.5 µs for each write in each copy:

| Part | Share |
|---|--:|
| *Retiring*: moving the memtable's records to the cache, and amending lists | 44% |
| Walking and sorting the memtable | 15% |
| Building the table, of which Snappy is nearly half | 13% |
| History files, with their system calls | 11% |
| `ONCE` files and their table | 5% |

We had taken encoding and compression for the cost. With orders that do not compress, the dearest single function was the one that reads a record's two lengths. A memtable is seconds old when it is saved, so every walk over it waits for memory at every record, and there were four walks.

## The roofline

A write is some 340 bytes of memtable, in 1.5 records, of which 145 bytes reach the disk. From [the unit costs](../measurements/roofline.md), estimated:

| Step | ns |
|---|--:|
| Reading the memtable twice, at 10 GB/s | 70 |
| Three misses, overlapped: the index, the old value, a list | 90 |
| Sorting, and adding what survives to a table | 130 |
| Copying that to the cache, and history to its buffer, with checksums | 80 |
| Direct writes | 60 |
| **In all** | **430** |

## Each change by itself

`go test ./internal/lab/storebench -bench Saving -benchtime 1x -saved 80 -checkpoint 28` replays the reference's writes into one replica. These are nanoseconds of CPU for a write, without applying it, and without merges. The builds of each group ran side by side on a busy 32-vCPU AMD EPYC virtual machine; medians of three. Groups differ by more than the changes do, so compare only within one.

| | Follower | Leader |
|---|--:|--:|
| v0.4.0's way | 2,070 | 2,080 |
| Load the memtable and its places in the index ahead, and keep the drops from the first walk (`f0b840a`) | 1,670 | 1,650 |
| Sort integers first (`43da325`) | 1,470 | 1,540 |
| Reuse buffers (`90e98f7`) | 1,430 | 1,410 |
| | | |
| With [patches](patches.md), which a follower makes whole as it saves | 1,480 | 1,250 |
| Load their old values ahead (`b2c48a6`) | 1,380 | 1,230 |

A last trim, of two-byte lengths, of asking the pacer for each entry and of a growing slice, gave 4% more.

In whole clusters the gain is smaller, and **the aim of a half is missed**. These are three runs each of v0.4.0 and of `73f8406`, alternately, on a busy host: the reference at 400,000 with 200,000 users, for 25 s, in which no merge is due. The later build has all of this round's changes so far.

| | v0.4.0 | Then |
|---|---|---|
| Seconds of CPU in checkpoints | 18.6; 18.0; 20.6 | 14.2; 17.6; 15.8 |
| Bytes to disk for a write, in twelve copies | 5,740; 5,760; 5,780 | 4,480; 4,600; 4,380 |

A seventh of that CPU is followers' making patches whole, which saving did not do before. The bytes fell because patches shortened the log. More users mean more bytes, and so do merges: in one replay of forty checkpoints they added 9 bytes a copy, and a sixth to the CPU.

These gained nothing that five runs could show, or too little, and are not in the project:

| Trial | Result |
|---|---|
| One chunk of the cache for each slot, of the size that its survivors need | 1,310 against 1,340 |
| Build a history entry in the write buffer, which spares two copies | 1,320 against 1,340 |
| Tables without compression | 1,210 against 1,400, for 6% more bytes. Carts in JSON would lose more. |
| MinLZ for tables | 1,510, and the same bytes. It needs the newer table format, whose writer is the likelier cause. |
| Checkpoints twice as large; three times | 8% less CPU and 4% fewer bytes; 23% and 6%. The gain is in keys written twice, which a shard of 600,000 users has fewer of, and a restart pays for it. |

We are at about three times the roofline, and what is left is spread evenly. The next step would be to move a record to the cache in the same walk that writes it, which needs chunks that are clean but cannot be evicted until the commit.

## Compression

`-bench Orders`: CPU for an order of 600 bytes, its write included, and what is stored.

| | Noise | Random letters | JSON |
|---|---|---|---|
| Match against the dictionary, then Huffman's codes, or neither | 0.7 µs; 638 B | 5.8 µs; 409 B | 5.9 µs; 241 B |
| A matcher of our own (`43f793c`) | the same | 3.7 µs; 398 B | 5.5 µs; 240 B |
| **Each of the two steps only where it saves an eighth** | the same | 2.9 µs; 409 B | 5.9 µs; 241 B |

S2's encoder clears a table of 64 KiB for each entry, and we were sure that this was its cost. A matcher without that was hardly quicker on JSON, so it probably lies in branches that cannot be foreseen. Its gain on letters came from giving up sooner, so a file now learns whether to match at all. We still code letters: 2 µs saves 230 bytes for as long as the order is kept.

## Who saves

One member could build the files, and the other two of its region check and keep them. `15906bb` is that, inside the store: the adopter verifies every checksum, writes the bytes, ingests the table, and ends with the same digest. Nanoseconds for a write, before patches; medians of three:

| | Each for itself: leader; follower | Builder; adopter | Bytes sent to each | A region: each for itself; shared |
|---|---|---|--:|---|
| Noise | 1,020; 1,110 | 1,230; 770 | 150 | 3,240; 3,100 |
| JSON | 1,430; 1,930 | 1,890; 830 | 93 | 5,290; 3,750 |

The last column adds 1.1 ns a byte for TLS and sockets at both ends, from the unit costs. An adopter must still retire its memtable, or it would be cold when it comes to lead, and with patches it must still make them whole. So sharing saves little but compression: 4% of saving with noise and 29% with JSON, which is under 5% of a node.

The trial takes for granted that the members freeze at the same entry, and have had the same files from the start. A product would have to arrange that through restarts, rebuilds, collections and salvage, each of which is now one member's own affair. A builder's bad memory would reach three disks with good checksums. **Each member saves for itself.**

## One pace

Checkpoints and upkeep each had an allowance, of a ninth and a 257th of the disk's time, and 32 MiB of backlog ended the checkpoints' rests, however much memory there was. There is now one allowance.

- A step books its turn *before* it runs, at the cost of the last one. So the CPU between two steps counts as rest, and any number of workers have the same share together.
- A lock around each step would have been simpler. But one read that hangs, or a write that waits for room, would then stop the checkpoint that frees it.
- Checkpoints run side by side on half the processors, and pass those on every millisecond.

Our first version, `dc34c74`, kept the ninth, and judged urgency by the backlog over what memory allows. We took that for enough, and it was worse than before: it put more off until the load had ended, and twelve nodes that each take a ninth of one disk take all of it. These are the first six seconds after a load of 450,000 users, at 200,000 operations a second, of which the log needs about 50 MB/s (`--memory 4GiB --await-saving=false`). The host was busy, so trust the first column most.

| Share; urgency | Written, MB/s | A sync's p99, ms | Write p99, ms |
|---|---|---|---|
| The old way, which hurries during the load and so has less left | 216; 155; 189 | 8.5; 5.7; 5.2 | 101; 83; 84 |
| A ninth; the backlog's size | 263; 517; 401; 329; 517 | 6.3; 9.0; 6.7; 6.1; 7.7 | 92; 105; 89; 85; 89 |
| A ninth; its growth | 382; 418 | 7.3; 8.5 | 90; 116 |
| **A 32nd; its growth** | 227; 233; 246 | 6.4; 5.3; 7.2 | 85; 87; 86 |

So it is the share that matters, and going by growth lets a long backlog keep a small one. The load itself took no longer. The share doubles with each fifth of urgency, so that a slow disk settles at what it needs, well short of no rests at all. Collections keep their ninth.

This has not been shown to beat the old way. It should where that stops resting for long, which is on a [slow disk](../measurements/write-tail.md), and we have not run it on one.

## Cliffs

| | Before | After | How |
|---|---|---|---|
| `HS.ADMIN DIGEST` of 40,000 small keys beside 24 values of 4 MiB, in 64 MiB | Over a hundred times as long as without them | 0.5 s against 0.2 | One iterator goes through the tier. A new one for each slot read the next block of every layer, and that was the same large one each time. Preloading had the same fault. |
| The first 5,000 picks from a million members after a checkpoint | 636 µs each, and later 16 | 9, and later 7 | A collection that is in memory, and a good part of its slot, is sampled from the index. |
| `Footprint`, every second | Opened every table | Reads nothing | A table counts for the bank that it starts in. |

For picks we first thought of loading larger pieces, or of amending segments at a checkpoint. But the first picks have nothing to amend, and to load a million members at all costs several times what 5,000 picks should. Sampling makes a reply depend on the layout of memory, so collections of up to 8,192 members, which have few segments, still go by the seed alone. A checkpoint that changes no member now leaves a slot's segments be.
