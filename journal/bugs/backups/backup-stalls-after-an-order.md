# Bug: after an order, the backup stalled for good

**Found by** a model, testing folders and backups.

**How it showed.** All nodes came back on disk snapshots from before some power cuts, and the operator followed status. The cluster served again, but no later write reached the backup, and `backup create` never ended.

**Cause.** The snapshots had missed a few leaps, so the new history began just below the backup's cursor, as it did [for a feed](../events/feed-drops-a-lower-history.md). A replica took such a cursor for one that is merely ahead, and waited to catch up with it.

**Fix.** A replica notes when a reader first names an entry that it lacks. That entry was final by then. So if a watermark from over two seconds later still lacks it, the history is another, and the reader is told so. The backup then takes a new copy.

To refuse every higher epoch at a fresh leader would be too soon, as a reader may come from a region that has just taken the lane over.

**Cost.** A replica remembers up to 256 such entries. No format changes.

**Tests.** `TestACursorIsRefusedOnceItsEntryIsOverdue`, and `restore/backup_stalls_after_an_order.py`.
