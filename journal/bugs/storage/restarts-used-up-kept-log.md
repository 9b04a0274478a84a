# Restarts used up `kept_log`

**Found by** a model, whose record of requests under faults showed a feed without 35 s of two shards' changes. While a stream's shard was down, the writers' nodes restarted in turn. With `kept_log = "64MiB"`, ten starts of each lost all of 200 small writes from the feed, and with the default, 70 starts did. No disk was lost.

**Cause.** The budget was a number of segments. Each start opens a new one, and so does each purge, so each counted as 32 MiB. The same budget keeps the log for backups and for regions that are away, which needed a copy.

**Fix.** A segment that is under seven eighths full counts for its bytes. A `wal.Ruler` lists those, and measures both the budget and the backlog at which writers wait for a feed.

A segment's file has its full size from the start. So counting bytes alone would have let restarts fill the disk, and a tight disk cuts the budget to 128 MiB. The log's janitor therefore cuts a short segment's file, once its successor's header is durable. That header says where the segment ends, and no recovery reads further. Segments up to the last damage stay as they were found.

| Option | Against it |
|---|---|
| A start appends to the last segment | Whatever lies beyond a torn tail could become part of the log. Purges would still count. |
| Every segment counts for its bytes, and is cut | Full files are recycled, and should keep their blocks. |

The horizons that hurry a checkpoint and keep recent entries still count files. They lose nothing, and keep an idle node's restarts from piling files up.

**Cost.** A cut file that is recycled has to get its blocks again. That also happens to a segment that a record of over 4 MiB has ended early. Full segments are counted and kept as before.

**A wrong guess.** The first version of the feed's simulated test passed without the fix. With two shards on six nodes, the stream's shard had kept a majority. It now checks that the stream is down.

**Tests.** `TestRestartsCostAFeedNoChanges`, `TestRestartsCostARegionThatIsAwayNoCopy`, `TestStartsAndPurgesTakeNeitherBudgetNorRoom`, `TestARulerAgreesWithAddingUpEachSegment` and `events/restarts_give_a_feed_a_gap.py`.
