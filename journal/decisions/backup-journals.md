# One journal for a process's backups

## The problem

A mock of S3 counted, for each shard and second, one write (half of one when idle) and 0.8 listings. At Amazon's prices 1,024 shards would cost $25,000 a month, of which $10,600 was for listings. The aim was a tenth, with the backup as recent as before and no check dropped.

A backup that is two seconds old needs a write every two seconds. For each shard that alone is $6,700, so shards have to share writes.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Write the head only now and then | It halves the writes at best. The loss of the last segments would go unnoticed. |
| One object that has all since the last segment, and is overwritten | A slow writer could put it back, with entries that had been reported. A busy shard's bytes would be written fifteen times. |
| Shared objects that stay | Restoring one user, and pruning one shard, would need an index of millions of them. |
| Numbered shared objects, deleted after a minute | Nothing names the last, so its loss looks like a backup that had stopped. |
| **A ring of 32 shared objects** | A missing slot is damage, wherever it is. Nothing is deleted or listed as it runs. |

Before a slot is overwritten, each generation with entries in it gets one segment for the whole lap. So a day's log has 1,400 objects in place of 43,000, and an idle shard has a head every ten minutes. A writer that takes over first moves what the last one left in its ring to the log. So the log never has a hole, and checks and pruning need not read any ring.

**A wrong guess:** sharing within a node seemed enough. But the sizing page has one shard for each node, or fewer, and followers were spread evenly. So between copies each shard goes to that one of its eight candidates whose id has the highest hash, which is about one node in six. A copy that has to wait for its turn there goes back to its own node, by the same seamless takeover as a preferred region's.

## Each change

These are requests a second for each shard. The first row is from the mock of S3. The others are from `TestLogsAreGatheredOnFewNodesAndCopiesSpreadOverMany`, with 48 nodes and 48 shards on a fake clock.

| | Writes | Listings | Reads | A month for 1,024 shards |
|---|--:|--:|--:|--:|
| Before | 1 | 0.8 | | $25,000 |
| Journals, gathering, and checks whose rests double up to five minutes | 0.115 | 0.081 | 0.33 | $2,950 |
| A node looks once for all the shards that another follows | 0.115 | 0.038 | 0.27 | $2,320 |
| The same when idle | 0.085 | 0.042 | 0.23 | $1,920 |

Pruning also skims only the generations that it could delete, which by arithmetic saves $250 with 36 of them.

## What it costs

- A lost segment is found within five minutes. That was already so for a large shard, but a small one took ten seconds. An emptied bucket is still found in ten, by two reads.
- A process holds up to 32 MiB of changes. Past that, and for erasures, it writes segments as before.
- A restore of the last minute reads its writer's ring, with the other shards' changes in it.
- One node compresses the changes of up to two thirds of its replicas.

## What the test of faults found

`TestWhatAJournalHasTakenIsRestoredWhateverBefallsItsWriters` has up to three writers die, fail and overlap, while failed writes land late. It passed 600 seeds after these fixes.

- Two replicas apply the lanes in different orders, so neither writer's end may cover the other's. A piece then seemed to follow a hole. A reader now traces the whole log before it says so.
- A writer that took over left out the pieces that the log already had. What covered them could have a later name than the rest, which readers then passed over. It now stores a run of pieces whole.

Reading found that a failed write could land on the page that had taken its place. A ring is now given up after any failure.
