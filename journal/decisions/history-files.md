# History in files

## Problem

Larkspur has 500 kB a user, nearly all of it old orders. They shared one Pebble with the carts, sorted by hash, so every checkpoint overlapped all of history. Merges rewrote each order 6 to 14 times. Reading one probed 14 filters and read two blocks of 16 KiB, and so did half of the lookups for keys that were not there. Our benchmarks had one order a user, and showed none of it.

## Five designs

Commit 37d1a5e has the experiment. Each ran under the real write-back layer, as one shard, scaled to a tenth, in single runs on a busy host. Arrows go from 1.5 to 15 GB, and other figures are at 15. KiB are in sectors here.

| | Bytes a write, a copy | µs a write | Order: reads; KiB; µs | Absent order; `ONCE` id: reads | Probes | Space |
|---|---|---|---|---|---|---|
| A. As it was | 1,743→1,973 | 9.1→13.3 | 1.09→1.90; 31; 36 | 0.92; 1.01 | 14 | 1.26 |
| B. Pebbles for hot keys, history and `ONCE`; 4 KiB blocks | 536→972 | 3.5→5.0 | 0.75→1.31; 7.5; 32 | 0.30; 0.15 | 15 | 1.12 |
| C. B, with blob files that are never rewritten | 189→215 | 3.0→4.6 | 0.90→1.46; 6.5; 33 | 0.04; 0.12 | 10 | 1.10 |
| **D. Our own files, pointers in Pebble, lists in memory** | 187→194 | 2.4→2.6 | 1.00→1.00; 1.2; 1.6 | 0.000; 0.013 | 1 | 1.17 |
| D, without its lists | same | same | 1.00→1.21; 2.1; 17 | 0.017; 0.016 | 27 | 1.17 |
| E. Our own index too, and a table of all keys in memory | 167→171 | 1.9→1.9 | 1.01→1.01; 4.5; 2.0 | 0.011; 0.012 | 1 | 1.15 |

E saves 23 bytes, but listing a partition takes a read for each key, and we would own the merges. C cannot pin its filters. We built D. Its hard parts, which the experiment left out, follow. [Reading](hot-and-cold-reads.md) has its own page.

Rare checkpoints matter as much as the layout: every 30 s, D wrote 306 bytes. They do not help A, which then wrote 3,806.

## A Pebble for each shard

The plan had one for the node. One for each shard confines damage, lets an old folder be converted and freed a shard at a time, and lets each replica draw its own depth for merging. One for each *bank* would have made erasing a plain deletion, but a checkpoint must cover both banks at once, and one ingestion gives that for nothing.

## Compression

An order of 600 bytes must be read alone, and hardly repeats itself. These are for 634 bytes of key, header and JSON, with a dictionary of 16 KB, on one core.

| Method | Bytes | µs to write | µs to read |
|---|--:|--:|--:|
| zstd, no dictionary | 452 | 8.1 | 3.3 |
| zstd, earlier entries as its dictionary | 253 | 12.5 | 3.1 |
| zstd, a trained dictionary | 303 | 13.5 | 3.3 |
| S2, earlier entries as its dictionary | 306 | 2.3 | 0.5 |
| **That, and one table of Huffman's codes for the file** | 244 | 3.7 | 1.3 |
| The same with S2's better matcher | 237 | 9.6 | 1.5 |

We expected zstd to win on size. It sends a table of codes with every entry, and training made it worse. Writing is paid twelve times, so its speed decided. A file learns from its own first 64 KiB, and if they do not shrink by an eighth it stores the rest as it is.

## Garbage

Exact counts of each file's dead bytes need the old pointer at every delete: a read of the device, in all twelve copies. Instead a checkpoint only counts deletes, and a collection reads all pointers in order, which is a twentieth of the shard. It sets a bit for each 64 bytes at which a live entry starts, 40 MB for 20 GB.

The same bits let a snapshot read the files from start to end. In the order of keys it would take a read for each order. So a digest is now a sum, which no order changes.

A collection copies without the lock. Checkpoints meanwhile note the hashes of the keys that they write, and only those pointers are read again before the commit.

## Surprises

- Pebble's `Get` skips the last level's filters, so we used an iterator for every lookup. An iterator also reads a key's old version in every layer, so only pointers use it now. We expected that to mend the cost of overwrites, below, and it did not.
- Pebble is kept from merging while it opens, and asks again only after a write. So freeing space after a restart waited for ever, until a merge began with an empty commit.
- The first benchmark ran the commands against the store that it measured, in 256 MiB. Past 6 GB it slowed to a third of its speed. We did not profile it. The likely cause is that it led all four lanes, so that the lists of all users no longer fitted, and each new order's key was looked for on disk.

## The real thing

[The manual](../../docs/contributing/storage.md#costs) has the figures. At 15 GB it writes 177 bytes where the model said 194, takes 1.18 of its payload where that said 1.17, and 0.53 for JSON. Two things are worse than the model's.

- An old order takes 1.08 reads rather than 1.00, and 3.6 just after a restart. The model held one region's lists in memory from the start. Here they are loaded as users come.
- From 1.5 to 15 GB its reads rise 1.49 times, and its KiB 1.54 times, against a target of 1.5. The smaller store answers over a quarter of old orders from memory.

## A miss: long values that are overwritten

The target was to lose at most 5%. We lose 3 to 60% of CPU, and write 15 to 60% more. With the iterator for all lookups, another machine gave 34, 108, 164 and 753 µs for the manual's four rows, so machines differ by as much as some of these gaps. The bytes hardly vary.

We have not separated the causes. The candidates:

- Such a value goes to a file at its first write, is collected, and then lives in tables. Without blob files, every merge copies it.
- The first level is 64 MB, which suits pointers. With 4 GB, as before, a gigabyte would be merged once rather than twice.
- A key that is not in the hot tier is looked for in history too, and blocks are now compressed.

The next thing to try is to keep long hot values in files as well, behind a pointer. Collections and snapshots already work by marks, and need only look at both tiers.

## Values that are overwritten

**Long values that are overwritten again and again cost more than in v0.3.0.** These are untagged keys set at random, in one run each on one machine (`-bench Overwrites`).

| Data; value | CPU for a write, µs: v0.3.0; with history files | Bytes to disk for a byte written: v0.3.0; with history files |
|---|--:|--:|
| 100 MB; 4 kB | 40; 46 | 0.9; 1.4 |
| 1 GB; 1 kB | 78; 125 | 2.6; 3.5 |
| 1 GB; 4 kB | 154; 202 | 2.6; 3.0 |
| 1 GB; 100 kB | 923; 948 | 2.4; 2.7 |
