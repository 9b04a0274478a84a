# ONCE ids in files that go by date

## The problem

The Go client gives every write an id, and its outcome is kept for 27 hours: seven million in one shard of the reference job. As keys in Pebble they were merged again and again, each new id cost about one read of the disk to find absent, and each old one was found by a sweep and deleted by a write to twelve copies. The trial of stores (commit 37d1a5e) chose files for them.

## Where they leave the store

| Option | Verdict |
|---|---|
| As effects are applied, into a log with its own buffer | The loop would pay for the table on all twelve replicas, and pending writes, views and snapshots would each need a second path. |
| **At the checkpoint** | Until then they are records like any other. The checkpoint's goroutine appends them, and its stamp names their files, so they are atomic with the rest. |

The files are those of package `history`, without its compression, which would have little to gain on 79 bytes.

## Who forgets

A record in the cell's log would have kept replicas identical. But a replica that has yet to drop an outcome only honours it for longer, so each goes by the agreed date, up to 30 s apart. The price is that digests leave outcomes out. A merge takes both sides' outcomes, as none ever changes, and snapshots leave out the overdue, so that an id which was used again keeps its later one.

A file takes an eighth of the retention's deadlines, so the disk holds up to an eighth more than it must.

## The table

| Option | Verdict |
|---|---|
| One for each file, dropped with it | Nothing to delete, but a lookup probes every file: 15 in the reference job, and thousands for a busy shard. |
| A cuckoo table, as in the trial | 6 bytes an id, but it cannot grow without reading the files again. |
| Go's `map` | By its layout at least 13 bytes an id, and a collision needs a second structure. |
| **256 ordered arrays, with linear probing** | An entry keeps enough of its hash to be moved, so a part grows by a quarter, alone, off the loop. Dropping a file is one pass. |

Only the last was built. `BenchmarkDay`, with seven million ids, once, on a busy machine:

| Memory | Disk | An absent id | Opening |
|---|---|---|---|
| 10.1 bytes an id | 79 bytes an id | 0.0016 reads, 226 ns | 3.2 s |

That is 3.5 GB of memory for a stored terabyte, where the trial had 2.2, and 0.013 reads.

Opening reads every file, which also checks it. A replica whose files are damaged fails every lookup until it is mended, as it cannot say that any id is absent.

## Indexes

A node of 2 TB has 600 million ids at the peak. Reading them took six minutes of every start, and their table 6.5 GB. So a file that has stopped growing now gets an index beside it: its entries in the order of their hashes, and a filter, which alone is kept in memory.

A lookup has to ask every file's filter, and such a shard has 200, so each must be wrong very seldom.

| Option | Verdict |
|---|---|
| Save the table | A start would still read 5 GB, and the memory would stay. |
| Bloom filters of 16 bits an id | By the formula, one new id in ten would cost a read. |
| Merge the indexes, so that there are few | Another tree to merge, whose parts no longer go with their files. |
| **A binary fuse filter for each file** | 18 bits an id, and wrong once in 65,536. |

An index holds nothing that its file does not, so it needs no new format and no mending. A bad one is noticed when it is read, the file is searched instead, and the index is written again. v0.6.0 ignores them. The index is published before the table lets go of its entries, and lookups go in the opposite order. Our first plan put indexes in the next set, where a reader of the last one would have found an id in neither.

| `BenchmarkDay`, one run each on a busy machine | Memory | An absent id | Opening |
|---|---|---|---|
| 7 million ids | 2.5 bytes an id | 0.0003 reads, 0.9 µs | 0.04 s |
| 30 million | 2.4 bytes an id | 0.0009 reads, 7.6 µs | 0.14 s |

The price is 40 to 120 ns for each file, in every write with a new id. Damage to an indexed file is now found by the scrub or by a lookup, and no longer by a start.

## The sweep

With outcomes gone, the sweep still could not keep up with keys that expire. It had two speeds, the faster a fifth of a core, and each deletion then loaded its key among users' calls. Now a walk rests in proportion to what it did not find, and loads what each deletion will read.

Twelve nodes with 64 MiB each shared one busy machine, in a build whose retention was a minute. They took 20,000 `ONCE` writes a second, of 100-byte keys that expire in 10 s, half of them untagged. One node's MiB, from one run of each:

| After, s | 45 | 90 | 120 | 150 | 195 | 225 |
|---|---|---|---|---|---|---|
| Tables, with the old sweep | 78 | 134 | 193 | 341 | | |
| Tables | 61 | 75 | 72 | 112 | 62 | 99 |
| Outcomes | 57 | 108 | 132 | 144 | 149 | 123 |
| Resident memory | 266 | 290 | 303 | 337 | 334 | 325 |

The new run refused 0.7% of its writes for overload, nearly all within 15 s, and the old one 0.1%. With 256 MiB none was refused, but the tables rose to 477 MiB before Pebble's first merge took them to 232, so that run was too short to show a level. At 50,000 a second the machine was saturated, and both sweeps had up to half of the writes refused. Half an hour at 100,000 a second has not been run.

## What is left

- Every region reads the header of every overdue key, to find the quarter that are its own.
- Erasing one user's replies means copying the files without that partition's keys. Nothing does that yet.
