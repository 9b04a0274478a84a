# Backups and restores on the nodes

## The problem

`backup create` and `restore` passed every byte through one machine. `[backup]` already spreads its copies, but nothing did so for a restore. A machine with 10 Gbit/s reads 2 TB twice in an hour at best, and 20 TB in ten, however many nodes wait for it. `--shards` lets an operator share the work by hand, but needs that many machines with the keys, and nobody takes over from one that dies.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| The same command on many machines, which claim shards in the note | The operator still has to find the machines, and run it on each. |
| A `[restore]` table in the new cluster's description | The nodes would have to agree on who raises the fence, picks the moment and finishes. It also adds a setting that must be removed again. |
| Each node runs the whole command for some shards | Each signs the note as a run of its own, so one that dies needs `--others-stopped`. Each also lists every shard to find the moment. |
| **The command decides, and gives a node one shard's bulk** | The keys travel to the nodes, so it needs a flag. |

A task is started and then polled through `HS.ADMIN`. It stores nothing, and ends when the polls do.

- **A backup's task** stores a snapshot that the command has opened on that node. The command follows the log and finishes the generation, as before.
- **A restore's task** reads or writes one shard. Each poll brings the deadline of the command's own lease, so a node that is paused is no different from a connection of the command's that was given up. The restore then ends only after that deadline. The command notes the progress, and keeps the counts as of each note, so they stay exact when another node goes on.

Nodes have only hashes of passwords, and a client may need a certificate, so a node cannot log in to the cluster. It gets a socket pair to its own server instead, signed in as whoever gave the order. Rights, admission and the audit trail thus apply unchanged. It also uses the command's keys to the bucket and never its own, so an order borrows no right from it.

A node writes through its own region, so a user whose home is elsewhere is moved there afterwards. That is one small entry, in place of the one that only confirmed the home.

## A single shard

A restore of one shard ran at 53 MB/s, and its leader's reactor had been suspected. That was a quarter busy. The writer had 6 MB in flight, and a write whose first lane is another region's takes two round trips. It also drained its pipelines after each 64 MB, to send the users' later steps.

These are of 624 MB in two regions 60 ms apart, on sixteen cores of a busy host. Each is one run, and leaves out the second that it takes to read the backup first.

| | By the command | On a node |
|---|--:|--:|
| Before | 63 MB/s | 41 MB/s |
| 26 MB in flight | | 48 MB/s |
| The same, and no draining | 76 MB/s | 80 MB/s |
| 20 MB in flight, and each user's next step as soon as the last is answered | 109 MB/s | 91 MB/s |

The first figure for a node is of 800 MB.

## Ten times the data

`BenchmarkBackup` with one shard, in two regions of three nodes with 1 GiB of `memory` each. Six copies of 5 GB did not fit on the disk. The nodes shared one disk and sixteen cores, behind other work at a load of about 100, so the times are slow and rough. Each is one run, with the most that any node had resident.

| | 0.2 GB | 2 GB |
|---|--:|--:|
| A start after kills | 1.3 s, 393 MiB | 1.3 s, 395 MiB |
| A rebuild | 6.5 s, 665 MiB | 9.4 s, 672 MiB |
| A backup | 2.6 s, 567 MiB | 17 s, or 115 MB/s, 872 MiB |
| A whole restore | 7.6 s, 653 MiB | 51 s, or 39 MB/s, 1,639 MiB |
| The command's memory | 108 MB | 121 MB |

No time grows faster than the data. A node's memory does grow in a restore, as in the writes that filled it (495 and 1,533 MiB): see [below](#a-restores-memory). **That restore misses 100 MB/s,** and so does one of 1 GB in memory, on sixteen cores of its own: 73 MB/s from the command's start to its end, with both readings. Its backup ran at 116 MB/s, and its rebuild at 178. In six shards the three nodes of a region backed up at 299 MB/s together, and each of the six was restored at 104. More than three nodes in a region were not timed.

The cause of the 73 MB/s has been worked out from the runs above, and not profiled. One shard has 20 MiB in flight, and a write takes about 200 ms through two round trips and the queues, so the writing cannot pass 100 MB/s, and reached 91. That makes 11 s of the 13.7. The first reading, at 600 MB/s, and the fence take the rest. The restore of 2 GB also had six copies on one busy disk.

## A restore's memory

These are restores with `--on-nodes` of one shard, in two regions of three nodes on three cores. The orders had 600 bytes, and compressed fourteen to one, so that six copies fitted on the disk. Each figure is one run's peak in MiB, for the leader, which also has the task, and for the largest of the other five.

| `memory` | | 0.5 GB | 5 GB |
|---|---|--:|--:|
| 64 MiB | Before | 447; 225 | 570; 374 |
| | After | 462; 241 | 495; 277 |
| 256 MiB | Before | 680; 320 | 857 and 943; 581 and 641 |
| | After | 684; 350 | 832; 563 |

The first guess was that only the caches were filling. So we made those too small to matter, and memory still grew. Heap profiles showed [ten bytes for each key](../bugs/storage/a-restore-left-long-lists.md) that no budget counted. With that fixed, a follower's live heap is the same at both sizes, about 50 MB.

**The aim of no growth is still missed.** What remains is the cache of blocks, the lists of orders and the gaps between records, which half a gigabyte does not fill. Each has a bound that follows from `memory`. Beyond 5 GB nothing was run.

**A small node also passes twice its `memory`,** which is the manual's bound. With 256 MiB, the plain writes that filled the shard took its leader to 664 MiB before the fix, and followers reach 563 in a restore. At the end of one before the fix, a follower had 53 MiB of program, 191 of records, 193 of Go's heap, and 101 from the C library for a cache of 64. The C library still had five arenas, probably as threads that start before `init` keep their own. With 1 GiB, the peak of 1,639 MiB was within the bound.

A user with huge collections [is left to the command](../bugs/backups/a-huge-collection-filled-a-node.md).

## What is left

- Without `--on-nodes`, a pipeline still waits a minute for a paused node. With it, the command's own requests wait 10 s.
- A restore reads the backup twice, unless `--skip-verify` is given.
- Only one region's nodes take tasks, as a bucket charges for bytes that leave its own.

## Tests

`TestNodesBackUpToAFolderAndRestoreThoughSomeFail`, `TestNodesUseTheCommandsKeysToS3`, `TestATaskRunsInItsTurnAndOnlyWhileItIsPolled` and `TestAnInnerConnectionHasTheRightsOfItsOperator`.
