# A shrunken collection moves to new keys

## The problem

A set had three million members, and all but ten were removed. Its next `SPOP` took 1.1 s, and on a busy host it was refused as too long. Listing such a hash and `ZSCAN` work the same way. They scan the collection's buckets, and pass over each deleted one until a compaction has dropped it. [Remembered gaps](hot-and-cold-reads.md#deleted-members) spare only the later scans, and only until the next checkpoint.

Lists, streams and the order of a sorted set are trees that are read page by page, and never had this cost.

## The decision

The record counts its deleted buckets. Once there are eight for each member, and 4,096 more, the writes that delete also move the living buckets to a new range of keys, the next *generation*. Each takes a range of hashes, and the record says how far that has got. The move is complete by sixteen for each member. Hashes do not change, so cursors hold.

That is the rehashing that was once turned down because "one `SREM` pays for a scan of all that was ever there". Spread over the removals, as Redis spreads its own, none passes over more than 400,000.

| With 3,000,000 members removed and ten left | Before | Now |
|---|--:|--:|
| The first `SPOP`, of which 60 ms are the round trip | 1,127 ms | 63 ms |
| The first `SRANDMEMBER` after it | 125 ms | 1 ms |

Those are single runs of `requests/pops_over_deleted_members.py`.

## Costs

- A removal brings at most a quarter of a write more on average, and one step of a scan. The write that makes a move runs in the background, as any long one does. That is about one removal in a thousand.
- A move uses only the steps and bytes that its program has left, so it refuses nothing. It waits while disks are full, and at a member that is too large to fit beside the program's writes.
- It needs format 8. Buckets that were deleted before that are not counted, so the gaps stay.

## Turned down, without a trial

| Option | Why not |
|---|---|
| An invertible Bloom filter in the record, from which the last few members can be listed | Kilobytes in every large record and a patch in every write, and no help with a thousand members left. |
| A background scan that finds the gaps early | The first pop can follow the last removal at once. |

**Tests.** `TestACollectionLeavesItsDeletedBucketsBehind` and the two beside it.
