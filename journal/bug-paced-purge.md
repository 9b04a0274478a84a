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
- Each history file from before format 5 costs a pass over all of its shard's pointers, the first time that it is written again.
