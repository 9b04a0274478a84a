# Pacing could keep erased data past a day

The promise assumed that a node writes all its data again within six hours. The estimates counted only the work: seven hours for 1.75 TB. But a purge was paced like other upkeep, with a ninth of the time for history files and a thirty-second for tables, and nothing hurried it as the day ran out.

`TestALargeNodePurgesWithinADay` runs the real schedule and pacer on a virtual clock, with all of the work in paced steps. It erases a user just after each purge begins. One shard with seven hours of work kept that user's data for 80 hours.

| Option | Verdict |
|---|---|
| Advise smaller nodes | By the arithmetic, a node of 290 GB on a 156 MB/s volume also needed about 14 hours. |
| Never pace a purge | Every erasure on a small cluster would slow its writes. |
| Pace by the bytes that are left | Pebble does not report a merge's progress. |
| **Raise the share steadily, to all of the disk after eight hours** | Short purges stay gentle, and pacing adds at most four hours. The pause between purges also shrinks as they lengthen. |

Six hours of work in one shard now keep the data for 20.0 hours, and 14 hours in six shards for 20.8. No node of that size has been run, and the cost to writes late in a long purge has not been measured.

## What is left

- A node purges one shard at a time on one core, and its other upkeep waits. A restart begins that shard again.

## Files from before format 5

Such a file has no salt, so only its pointers can show that it is the right one. Each cost a pass over all of its shard's pointers. For a shard of 300 GB that is 1,200 passes of about eight minutes, or a week.

They are now copied like any other file, but deleted only after a pass has found no pointer into them. One that still has some is mended. A pass serves all the files that were copied into a fifth of the free space, or a seventeenth on a disk that is nearly full. A disk that takes writes has room for its largest shard, so that is at most five passes for a shard, or seventeen.

Comparing sums of pointers with sums of entries would need no room, but every write between the two would look like damage.
