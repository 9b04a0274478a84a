# Backups without a stop

**The problem.** A backup stopped every node, and undoing one `DEL` gave up everyone's later writes. The [stream](stream.md) gives a shard's snapshot and its changes. What was left to decide was who reads it, how it lies in a bucket, and how it gets back in. Options without figures were argued, and not built.

## Who takes it

A command alone passes all the data through one machine, and needs someone to keep it running. So nodes can run the same follower themselves. They cannot log in to each other's client ports, as they have only hashes of passwords, so each follows its own replica.

Choosing that replica by consensus would need a record in every region. It was simpler to make two followers harmless: segments are named by their cursors, and a reader skips what overlaps. The follower's hold already reaches all twelve replicas each second, so it doubles as the heartbeat, and carries the backup's age to every node's status.

**A wrong guess.** A replica whose log was too short at first gave up on the old generation the second time that it met the gap. In the agents' test, with the bucket away for 30 s, that lost 31 s of moments although another replica had them all: that one was failing too, on the bucket. A replica now waits for as long as any other can still read on.

**A write that succeeds proves little.** If the bucket is emptied, or a mount goes away, segments are still stored, and the age looks fine. So a follower reads its copy's record each minute. If a folder is not shared, each node writes its own shards to its own disk. So a replica that stands by looks for the backup that another reports, and says if it does not find it.

## The layout

| Option | Against it |
|---|---|
| One log for a shard, with copies beside it | A copy's cursor may be ahead of the log in one lane and behind in another, so no name says which segments it needs. Pruning has to reason about that too. |
| **A log for each copy** | The changes are stored twice while a copy is made, for minutes a day. A gap is just a new generation, and pruning deletes folders. |
| A copy as the store gives it | History comes in the order of its files. Finding one user would read the whole shard. |
| A copy sorted as a whole | It needs scratch space of a shard's size on a node, or random reads of all history. |
| **Runs of 32 MiB, each sorted by partition** | One user costs a block of each run: at most a 500th of the shard. A merge of the runs gives all users in order, with no scratch store. |

The log is sorted in the same way as it is read, so a restore holds one user in memory at a time. A store in memory works out what a user's patches and deletions come to, so that logic exists once.

Sealing is the standard library's AES-GCM, for each block. A backup without a key is sealed under an empty one, so there is one path, and one check for damage. Public keys would have kept a node from reading its own backups, but a follower has to read where its predecessor stopped, and a node has all the data anyway.

## A moment

A lane stops at its first entry with a later date, or that follows a handoff which was left out. So a wrong clock can move a user's cut, but cannot leave anything but a prefix of their history.

## Getting it back in

| Option | Against it |
|---|---|
| Each node builds its folder from the bucket | It is the fastest, with no log and no link between regions. But twelve replicas would have data that no lane's entry wrote, and an empty one would look caught up. That needs a change to founding and recovery. |
| `DUMP` and `RESTORE` | They cannot carry `ONCE` ids, and need code for each type. |
| **Stored records, by `HS.LOAD`** | It runs at the speed of writes. It knows no type, fits any shape, and serves chosen users too. |

A collection's members are stored under its id, and an id that has been dropped must never be used again. Restoring a collection that was deleted would do just that, so `HS.LOAD` derives new ids from a nonce, and keeps the old one as the salt of its hashes.

## Erasures

A mark in the stream alone would be lost in a gap. So an erasure leaves a tombstone among the data, which every later copy has. A reader drops a user if the archive knows a later tombstone than the user has at the moment, which compares no clocks with the moment. `HS.LOAD` makes the same check against the cluster, for erasures that the backup has not seen.

## Speed

[The manual](../../docs/contributing/costs.md#backups) has the present figures.

- A node first rested after each chunk for `4 × busy / (1 − busy)` of the chunk's time, where *busy* is its reactor's share. But beacons and the chunks themselves keep an idle node's reactor somewhat busy. The first fifth no longer counts. Copies of 54 MB shards, one at a time, ran at 63 to 73 MB/s before, and one of 650 MB at 113 MB/s after. The two runs differ in size too, so the gain of the change alone is not known.
- Reusing a copy's buffers took its allocations from 431 to 46 MB for 134 MB of data (`BenchmarkCopy`). Its speed, about 300 MB/s, did not change beyond the noise of a busy host.
- The cost of following was first to be measured as the nodes' CPU with and without it. Three runs without it differed by a fifth, so it is read from a profile instead. That leaves out the collector's share of its garbage.
- A partition that the log has changed goes through a store in memory, for 8 µs. That makes a log of 500,000 one-key partitions 18 times slower to read than their copy. It is still faster than a cluster takes them.
- The commands took four shards at a time, and `backup create` left one node in three idle, as its rotation often fell on the leader. They now take two for each core, within a quarter of the memory, and each shard's second planned replica. A copy also has two parts under way, in the same memory. With 1.5 GB in six shards, on twenty crowded cores, a backup from three nodes ran at 318 MB/s, and a restore into each of six at 144 MB/s. The changes were not timed apart, nor against S3. One machine still carries all the bytes, unless `--shards` shares them, or `[backup]` has the nodes do the work.
- With one shard, of 0.3 and of 1.5 GB, a backup ran at 94 and 116 MB/s in 377 and 369 MB, and a restore at 45 and 53 MB/s in 343 and 367 MB. So neither command's memory grows with the data. **That restore misses the aim of 100 MB/s.** The nodes averaged under half a core each. The likely limit is the one reactor that runs the shard on its leader, but that has not been traced. A shard of 5 GB did not fit in memory six times.
- That was later traced, and it was no reactor: see [backups and restores on the nodes](work-on-the-nodes.md).
- One user's restore reads all of their shard's log since its copy. Merging old segments into sorted runs would bound that, and was not built.
