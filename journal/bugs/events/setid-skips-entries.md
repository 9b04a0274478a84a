# After a gap, `XGROUP SETID 0` skipped the entries that were left

A model found it, testing sends and feeds, with `test/faults/events/setid_skips_entries_that_are_left.py`. After a restore of folders, a group followed the manual and got none of its ten unread entries. A new group at `0` got none either, and no error.

**Cause.** `0` stood for the ID of the last gap. Only a gap from `RETAIN` has no entries before it.

**Fix.** `0` now means the oldest entry. A group that was set there has been told of the gap, and reads on past it. A new group, or a plain `XREAD`, gets older entries first and then `GAP`. The group's row notes which gap that was, in fields at its end that v0.7.0 ignores.

Giving every reader `GAP` on reaching the mark was simpler. But a consumer that answers `GAP` with `SETID 0` would then go round for ever.

**The same mistake elsewhere.** `XREAD BLOCK` took `$` for the last entry's ID. After a gap it failed until the next entry, and on an empty feed it never saw a gap. It now asks for the feed's last ID, and only once for a stream that is named many times.

**Cost.** After `SETID 0`, a group gets again all that the stream still has, as on Redis.

**Tests.** `TestAfterAGapAReaderCanHaveTheEntriesThatAreLeft` and `TestAWaitForAFeedsNewEntriesBeginsAfterItsLastGap` in `internal/redis/command`.
