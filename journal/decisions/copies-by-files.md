# Copies by files

## The problem

A node of 2 TB has to be rebuilt within two hours, which is 280 MB/s. A wiped node with 400 MB of JSON orders took 31 s, or 13 MB/s, with its whole cluster on three cores. The receiver and its sources spent 21 s of CPU, which is 15 µs an order. Each order was marked, decoded, sent at its full size, put in a memtable, sorted and compressed again. The log showed a second bound: the last 14 s were checkpoints that took a 32nd of the disk's time, as their backlog had stopped growing.

280 MB/s is a million orders a second, so on four cores that also serve users there is no time to look inside an order.

## Options

| Option | Verdict |
|---|---|
| Only copy shards side by side | Needs 15 cores. |
| Send each entry compressed, with its key | Keys are inside the compressed bytes, so the source still decodes and marks. Pointers then arrive in no order, and are merged again and again. By our estimate 3 µs an order. |
| Copy the whole folder, tables too | The cheapest. But a switch would no longer be one checkpoint of two banks, on which every rule about rebuilds rests, and the simulation has no tables to copy. |
| **History files as they are, then the keys in order** | Nine tenths of the bytes are only checksummed. Each key is read from one table and written to another, past the memtables. |

We expected the files' numbers to be the obstacle, as an entry's checksum covers its address. But the address and the file's salt are combined by XOR, and the address is linear in the number. So the receiver takes any free number, and changes the salt to match.

The chunks wait in memory and are written by ordinary checkpoints. That gave the order after an erasure, the limit on memory and the atomic switch for nothing. The slots hear of the keys only once the last is on disk, and the bank's filters of absent members are dropped then. Without that, a filter from the bank's earlier life would have hidden members.

The price is that a file's dead entries travel too. So a replica that is short of room asks for the keys instead. A shard with a file from before format 5, and a copy to another region, still go key by key.

## What each change gains

| Change | Cluster | Rebuild |
|---|---|--:|
| Before | 400 MB a node, three cores, idle, one run | 13 MB/s |
| Files, with half of the disk's time | The same | 144 MB/s, start included, on a fifth of the CPU |
| The same | 4.1 GB a node, 32 cores, 40,000 operations a second, three runs | 210 to 213 MB/s |
| And three shards at a time | The same | 401 to 432 MB/s |

| p99 in those last runs, ms | Reads | Writes |
|---|--:|--:|
| Just before the wipe | 3.4 to 5.9 | 71 to 75 |
| One at a time | 3.8 to 4.2 | 71 to 72 |
| Three at a time | 5.0 to 5.1 | 76 to 77 |

So three cost writes 4 ms, on one disk that all six nodes shared, and one misses the two hours. The commit "Rebuild a replica from its leader's files" has one at a time.

## Resuming

[Going on from a newer snapshot](copies.md#resuming) had been rejected, as the data would be of no one moment. With files there is no need to. A sealed file never changes, so the receiver keeps each whole one, and names them when it asks for a new snapshot. Only the keys go again, which are a tenth of the bytes.

A file is known by its extent and its salt, and the source's last file is not sealed. After a crash or with an old disk, it could grow again to the same length and count, with other entries. The receiver then kept the wrong file (`TestACopyResumesFromASourceWithAnOldDisk`). Hashing the content would have the source read all that it is spared from sending. So a store now begins a new file at each start, and upkeep merges the small ones as before.

Each member has its own files, so that helps only with the same source. A source that restarts loses its lead, and gets it back some seconds later. The receiver therefore waits for it, for as long as its files would take to send again, and at most a minute.

On real processes, a receiver that restarted at first kept none of its files: a replica that starts with an empty checkpoint is erased, and that cleared them too.

The switch now comes two checkpoints after the last chunk. The simulation showed that a source could let go of its log in between, and the copy was then made again. So the receiver says that it is done only after the switch.

A copy also outran the node's checks of its free space, which come every 100 ms. It filled a small disk, and its checkpoint then waited for room for good (`TestOneSmallDiskCatchesUpOnceTheDataFits`). A checkpoint now looks before it writes each chunk.

## Not built: mending a range of keys

Damage to a history file already costs only its values. Damage to a table still costs a copy of the shard, which is now 25 minutes for 300 GB where it was four hours. To copy only a range, the leader's snapshot and the follower's other keys would have to be of the same entry of the log, or else each range would replay the log from its own point. Either is a new way to catch up, for a fault that no user notices, as the damaged member goes on voting.
