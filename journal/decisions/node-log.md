# The node's log: segments, not Pebble

## Problem

Every write waits for the log's sync twice, at its home and at its partner. A busy node syncs about 1,000 times a second, 30 KB each time, and keeps 2 GiB for replicas that lag. Pebble was already a dependency, and using it as the log would have saved writing and testing a recovery path.

## Both sides

Each sync appends 24 records of 1,250 random bytes. There were 100,000 syncs, on ext4 in a shared 32-core virtual machine, one run each. Pebble had keys of (cell, index), a 64 MiB memtable, no compression, and range deletions to trim it to 2 GiB.

| | CPU per sync | Time per sync | Disk bytes per sync | Open and read 2 GiB |
|---|---|---|---|---|
| Pebble | 461 µs | 326 µs | 127,331 | 1.53 s (open alone: 0.51 s) |
| Segments, keeping 2 GiB | 78 µs | 206 µs | 32,815 | 1.05 s |
| Segments, all recycled | 55 µs | 175 µs | 32,773 | |

The segments were read from the disk. Pebble's files were still in the page cache.

Pebble writes each record to its own log, flushes it, and then compacts it, though nearly all records are deleted unread. That comes to 0.46 of a core on a busy node, against 0.08. Its one advantage is that it can open without reading everything, which is worth half a second.

Segments won. The Pebble side is `internal/wal/pebble_test.go` in commit 0ec21d3. `BenchmarkSync` and `BenchmarkOpen` measure the winner.

## What a sync costs

A throwaway program wrote and synced 32 KiB at a time. This is CPU per sync, with one writer and with twelve at once:

| The file's blocks | Buffered, fdatasync | O_DIRECT, fdatasync | O_DIRECT, O_DSYNC |
|---|---|---|---|
| growing | 129 / 157 µs | 121 / 124 µs | 131 / 123 µs |
| allocated, never written | 107 / 149 µs | 85 / 100 µs | 97 / 99 µs |
| written before | 57 / 80 µs | 47 / 63 µs | 51 / 64 µs |

We expected O_DSYNC to win by saving a system call. It made no difference, so the log calls fdatasync, which the crash-test file system can model. We also expected preallocation to remove the cost of metadata. It removes less than half: what counts is that the block was written before.

So segments are recycled. Filling every new one with zeros would double a new node's disk traffic, so only small batches write zeros ahead of themselves. A 2.5 KB sync in new files then takes 46 µs.

## What follows from it

- A recycled file is full of records that were once valid. Checksums are seeded with a random salt for each segment, and with the offset.
- A batch starts on a 4 KiB boundary, so a torn write cannot harm synced data. The padding adds 9% at 30 KB a sync, and more on a quiet node.
- A batch begins only when the one before is durable. A sound batch after a bad one therefore proves damage, rather than a torn tail.
- After a restart the log opens a new segment, whose header says where the last one ended. Nothing past a torn tail can come back.

## How much to keep

At first a node kept its whole budget of 2 GiB, whether or not anyone lagged. That is 2 GiB to read at each start, and on a quiet node minutes of writing to blocks that were never written before. Now the leader says in its heartbeats how much every member and region is done with, and segments are recycled up to there. The budget applies only while someone lags.

Our first rule was that a member is done with what it has acknowledged. But commit indexes are not written down, so a member that restarts can vouch only for its checkpoint. Finding that recycled, the leader rebuilt it from scratch: right, but 15 s instead of 3. No test noticed, and a timed run did.
