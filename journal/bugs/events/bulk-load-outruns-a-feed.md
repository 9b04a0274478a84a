# A bulk load outran a feed

A model found it, testing feeds, with `test/faults/events/bulk_load_outruns_a_feed.py`. With no fault, a feed lost 90% of a load's changes, and its readers got `GAP`.

**Cause.** A shard confirmed 25 MB/s, and delivered 4 MB/s to one distant stream. Nothing slowed the writers, so every log outgrew `kept_log`.

**Fix.** An owner holds a write that would log a change while the feeds' backlog spans much of its log's budget: half for a bulk load, and three quarters for others. It measures that in bytes, so each second's progress lets some more in. By whole segments, writes would stop for 8 s at a time.

**Several feeds.** A model that tested this fix found two faults with four feeds. Delivering a backlog appends a copy for each feed to the same log, which pushed out the rest of it. And writes were then refused for 30 to 60 s, for a backlog that was already lost. So a bulk load's share is divided by the number of feeds, and a log that has lost the backlog holds no write. The second cause is from reading: both changes went in together, and then both scripts passed twice. Two tries at showing either in the simulation failed, as its feeds caught up too soon.

A feed whose [repair](feed-silent-after-an-order.md) was stuck did not count as standing still, so writes were held for as long. It now does: `TestARepairThatIsStuckHoldsUpNoWrite`.

**Cost.** Such a load goes at the feed's speed, and some of its writes get `TRYAGAIN`.

**What is left.** A feed that stands still holds up no write, so a long outage of a stream still ends in a gap. Waiting there would let one stream stop every shard's writes, and the deletions that make room for it on a full disk. Writes that match no feed are never held, so they can still push a backlog out of the log. With several feeds, so can a long flood of writes that are no bulk load, as their share is not divided. Dividing it would refuse small writes on a busy node with many feeds, as a second of its log then fills that share. The last part of `TestAFeedThatHasLostChangesGivesAnError` is expected to fail.

**Tests.** `TestWritersDoNotOutrunAFeed`, `TestABulkLoadLeavesRoomForEachFeedsCopy`, `TestABacklogThatTheLogHasLostHoldsUpNoWrite`, `events/several_feeds_push_out_their_own_backlog.py` and `events/stalled_feed_refuses_all_writes.py`.
