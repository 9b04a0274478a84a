# A write-back layer in front of Pebble

## Problem

Twelve replicas apply each write, so whatever applying costs is paid twelve times. A node should apply 100,000 writes a second, checkpoints and compactions included, in 0.2 of a core.

## Both sides

- **Plain.** Each apply is a Pebble batch without a log, and each read is a Pebble lookup.
- **Write-back.** Each apply appends to its slot's log in memory. Reads use a hash index, built on demand. Every 30 s a shard's logs are sorted into one table, which Pebble ingests.

`BenchmarkNodeLoad`, as of 30c2e6e, gives a node 100,000 writes and 85,000 reads for each simulated second, over a million equally likely users. Both sides had the same table settings and 2 GiB of memory, and the plain side had 256 MiB memtables on top. These are single runs of 90 simulated seconds, side by side in a shared 32-core virtual machine. Making the load takes 0.01 of a core, which is included.

| | Cores in all | Applying | Reading | Written to disk |
|---|---|---|---|---|
| Plain | 1.44 | 0.37 s/s | 0.86 s/s | 102 MB/s |
| Write-back | 0.31 | 0.10 s/s | 0.12 s/s | 24 MB/s |

Write-back won. The plain side is `internal/store/plain_test.go` in commit 3c2ebe8.

That run is too short for the write-back side to compact. Over 330 s, which includes one round of compactions, it took 0.38 cores: 0.06 to apply, 0.07 to checkpoint, 0.08 to compact and 0.13 to read. So writing takes about 0.21, slightly over the aim. It will take more as the tree deepens, which we have not measured.

With 256 MiB of memory, a checkpoint every 4 s and data growing to nine times that memory, the same load took 1.16 cores. Two thirds of it was reads, at 9 µs each.

## What we got wrong

The first version took 0.55 cores over 330 s. We expected compaction to dominate, but it was an eighth of the profile. Write system calls were a sixth, because Pebble passes tables to the page cache a block at a time. Its columnar writer also wakes a goroutine for each block. Four changes together brought it to 0.38:

- tables are written directly, 512 KiB at a time;
- checkpoints use the row format, and blocks grew from 8 to 16 KiB;
- sorting compares the first 16 bytes of each key in place;
- checkpoints pile up eight deep before a compaction, instead of four.

Most of a cached read is waiting for memory, so we tried huge pages for the heap. Reads took 0.09 s/s instead of 0.11, applying took 0.07 instead of 0.05, and the total stayed at 0.24 cores over 120 s. We dropped the idea.

## A huge slot

Nothing walks a whole slot. Memory is evicted a chunk at a time, from one queue for the node. A leader's slot with over 256 KiB of dirty data sorts each write as it comes, so a scan meets no backlog. A read that scans moves to a snapshot and frees the slot. From `BenchmarkOneSlot`:

| Members | Read | Read, write and apply | Scan of ten |
|---|---|---|---|
| 1,000 | 50 ns | 2.2 µs | 6.3 µs |
| 1,000,000 | 398 ns | 3.6 µs | 12.8 µs |

## The price

- Up to 30 s of writes are only in memory and in the log, and a restart replays them.
- A miss has to be kept off the host's goroutine, and a new leader has to be warm: see [cold data](cold-data.md).
- A scan steps over deleted keys until a compaction removes them.
- Large values live in Pebble's blob files, whose failure paths are young. Our fault tests made version 2.1.7 panic in three ways: on a failed write, on reading a missing file, and on closing after that. The store guards against each. A compaction that meets a missing blob file can still panic.
- Pebble takes a damaged end of its manifest for a torn write, and a fault test caught it opening an older checkpoint. A small file for each shard now counts checkpoints, so that this is reported as damage.
