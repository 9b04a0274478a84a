# `XGROUP SETID 0` did not end a gap

A model found it, testing sends and feeds, with `test/faults/events/setid_does_not_end_a_gap.py`. A consumer had a pending entry that had passed `RETAIN`. After the manual's remedy, its read with `0` still gave `GAP`.

**Cause.** `SETID` left the pending entries alone.

**Fix.** On a feed, `SETID 0` drops those that are gone. `XCLAIM` and `XAUTOCLAIM` used to drop them with no error, and now give `GAP` too.

Reading pending entries had no bound either, so it could pass the limit on a reply or on work every time. It now stops at 1,000 entries or 1 MiB.

**Tests.** `TestPendingEntriesThatAreGoneGiveAGapUntilSetID` and `TestAnyNumberOfAFeedsPendingEntriesCanBeReadAgain` in `internal/redis/command`.
