# History in a bucket

## The problem

Larkspur's 20 TB take 290 TB of disks, and nine tenths of that is old orders that followers never read. The aim was half the disks, with the same read p99 even if the bucket takes 100 ms, and no trust in the bucket at all.

## What is kept where

| Option | Verdict |
|---|---|
| Everything in the bucket, and a cache | Up to 9% of reads would wait for it. And an emptied bucket would lose data. |
| All three members keep their own region's users | Three quarters of a copy, and a lead can move anywhere. But no cell would be whole without its bucket, so with all buckets emptied nobody could mend anybody. A dead region's users would be read from the bucket. |
| **The leader keeps all, the second member its region's users, the third nothing** | A copy and a quarter. The bucket is only ever a second copy. |

## Whose objects

| Option | Verdict |
|---|---|
| The leader writes packs, which all members adopt | One copy in the bucket. It needs records in the log, an adoption that compares every value, and agreement on deleting. |
| **Each member uploads its own files** | Two copies, which is $2,000 a month more for Larkspur. A file keeps its number, so no pointer changes. A missing or wrong object is a damaged file, and all that mends those was already there. |

Only these last options were built. They add one bit to the leader's heartbeat.

The second member needs a quarter of each file, scattered through it. We first planned to repack each file into two, at 10 µs an order and a new pointer for each. Instead the stub has copies of those entries, found by their offsets. Each has its checksum, so the stub needs no mending of its own. It goes stale as users move, until the file is next rewritten.

## What may be deleted when

The model `offloading` was written before the code. Each of its six rules has a run that breaks a claim without it.

| Without this | This happens |
|---|---|
| A member offloads only on its leader's word that it is whole | A member that has offloaded comes to lead, and the others follow its example. |
| It looks at its role again after the upload | It has become the leader meanwhile, has told the others that it is whole, and deletes its file. |
| It counts as partial from that look on | The same, in a shorter time. |
| The sweep spares uploads | An object is deleted just before its stub is written. |
| A node deletes unknown objects only once it is ready | It starts without its volume, and deletes what that volume needs. |
| A newcomer keeps everything until the old member has left | It offloads on the word of the leader that it replaces, which then erases the last copy on any disk. |

The last rule came from a review, as the model had no changes of members. Simple moves hid the need for it, because a newcomer that replaces the preferred leader is itself preferred. It takes a preferred leader that is still fetching, which is instant in the simulation and an hour for a large shard. With fetches held back, `TestMovesLeaveSomeDiskWithAllOfAShard` left a shard whole on no disk. We could instead have kept the old member until another was whole, but a drain would then wait for room on a node that it has nothing to do with.

The model has one file and one cell, and takes a rebuild as one step. A folder that is put back from an old snapshot may name objects that have gone. That is damage, and is mended.

## Measurements

`tools/dense/run.py bucket` and `disks`, with 5,000 users, are twelve nodes at 10,000 operations a second, and SeaweedFS with 100 ms added. Each figure is from one run of 8 s. The run without a bucket had three busy cores, and the other eight.

| | No bucket | Bucket |
|---|--:|--:|
| Stores, MB | 1,646 | 885 |
| Read p99, ms, with no fault | 5.4 | 1.3 |
| A region dies, its takeover included | 58 | 69 |
| A node is dead, one request at a time on each connection | 5.7 | 5.1 |
| A node is dead, pipelined | 6.2 | **52** |

The disks have 54%, and not half. These shards are of 45 MB, so the file that is still growing is a tenth of each. Without those it comes to 48%.

The last row is a miss. Under 30 of 70,000 reads went to the bucket, but replies stay in order, so each held up its whole pipeline. For any read to stay local after any node's death, everything needs two copies on disks, which is two thirds, or parity across members.

## Wrong turns

- A bucket that had failed for ten minutes at first counted as damage, so that a cell would heal by itself. But then an outage of S3 and one dead node would freeze a cell for hours, to copy what was not lost. It now waits, and says why.
- A restored cluster keeps its id and its nodes' names, so it and the original swept away each other's objects. The manual only warned of that. The folder's name now has the founding.
- A salvage counted each value that the bucket failed to return as lost, after two requests for each. It now stops at the first, and tries again later.
- We meant to let a lead move to the second member for load. That would make the last row an everyday case, so it moves only to a member that is whole.

## What is left

- With a bucket, leads do not follow load.
- A rebuilt follower gets the whole shard, and then uploads it. It could be given objects by a copy inside the bucket.
- A follower's purge fetches and uploads all of its files.
- A copy to another region still goes key by key.
