# A replica that stood in for a feed dropped its progress

**The problem.** Seed 13 of `TestEventsUnderFaults` left a node draining for over 30 s, in about half of its runs. A change of members waits for feeds that are still moving, and this one's stored progress rose by one entry every 4 s.

**The cause.** The replica on duty had been rebuilt, and its log did not go back far enough. Another stood in, and at once stored its first progress: one entry, up to its first batch. That reset every replica's patience. It then delivered everything within a second, which is before the next store is due, had nothing more to deliver, and stopped. The next stand-in began one entry further on. No change was lost or repeated in the streams, but the log was kept, and each attempt sent all of it again.

**The fix.** A pump stands in until it has stored what it delivered. `TestAPumpThatStandsInStoresWhatItHasDelivered` fails without that.

**Why the seed did not replay.** Two runs' random draws parted at a read that missed the cache in only one. Their accounts of memory parted at an eviction that took a different number of records. The cache gives way to the table of `ONCE` ids, whose size depends on a hash that each process seeds anew. So two runs in one process agreed, which is all that the test of replays compares. A repeatable store now leaves that table out of its budget.

I had first blamed the wait's limit of 30 s, and then a map's order.
