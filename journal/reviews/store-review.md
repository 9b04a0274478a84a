# Trying the two-tier store

## Problem

The store's model test interleaves everything on one goroutine, and checks answers, not room. So a model that wrote none of the code read it for what that test cannot see, and tried each suspicion.

## What broke

| Fault | Cause | Now |
|---|---|---|
| `DEL` and `SET` of one key in a transaction grew history for ever: 50 kB took 5.4 MB after 100 rounds | Only a name's last write is logged, and only deletions make a collection due | A deletion from history is always logged. Counting puts instead would mark a growing store again and again. |
| Values that were overwritten and then deleted kept their room: 20 MB for nothing | Pebble's estimate counts one value for each deletion | After twenty idle minutes, all that has piled up counts. After one, a lightly loaded shard would merge at nearly every checkpoint. |
| Of twelve shards that take five hours each, four were never scrubbed | The first were due again before the last had a turn | They take turns, second by second. |
| A sound file seemed damaged | The scrub's offset outlived its file, whose number came back after a restart | A commit drops such an offset. |
| A copy had the earlier outcome of an id that was used again | Files are sent after memtables | Files leave out what a memtable has. |
| One flipped bit stopped a node, and cost it the shard before any copy had come | Erasing the empty spare bank cut the live one's tables, which reads their indexes | An unused bank is not cut. |

A rebuild, or a switch to a copy that no checkpoint has saved yet, drops all tables whole. A switch to a larger copy still cuts them, since each also holds the stamp. So does giving up such a copy halfway, which is worse, as no replacement has arrived. In one merged table, 10 of 40 flipped bits made such a checkpoint fail; half of the 40 were aimed at its end. The node then exits, sets the folder aside, and is rebuilt. A stamp between the two banks would let their tables go unread. That has not been built.

## What held

- Readers, snapshots, checkpoints, collections, preloads, switches and power cuts, all at once (`TestReadersSnapshotsAndUpkeepRunTogether`), also under the race detector. Its only hang was a deadlock in Pebble's file system for tests.
- 600,000 values of mixed kinds and sizes, through the files' compression.
- Clusters of formats 1 and 2, with every type and a `ONCE` id on each write, against Valkey. They were killed under load with a region behind, and eight more times around their conversion. With 4 MiB a node they then met wiped nodes and regions, lost power and flipped bits. Replies, keys, `SCAN`, repeated ids and twelve digests all agreed.

## Do the tests notice?

Of 30 changes to the product, 14 passed their package's tests. Eight of those now fail one, and one more fails only at times. Two seem to change nothing that a client could see. These three are still untested:

- A sync of the log that is only begun leaves out `fdatasync`, or forgets its batch on a full disk. Such a sync goes by the file's descriptor, and so passes every injected fault. The second was tried once on a small real disk.
- A collection leaves the cached lists as they were, which only costs reads.
