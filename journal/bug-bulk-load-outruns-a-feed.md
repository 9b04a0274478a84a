# A bulk load outran a feed

A model found it, testing feeds, with `test/faults/events/bulk_load_outruns_a_feed.py`. With no fault, a feed lost 90% of a load's changes, and its readers got `GAP`.

**Cause.** A shard confirmed 25 MB/s, and delivered 4 MB/s to one distant stream. Nothing slowed the writers, so every log outgrew `kept_log`.

**Fix.** An owner holds a write that would log a change while the feeds' backlog spans much of its log's budget: half for a bulk load, and three quarters for others. It measures that in bytes, so each second's progress lets some more in. By whole segments, writes would stop for 8 s at a time.

**Cost.** Such a load goes at the feed's speed, and some of its writes get `TRYAGAIN`.

**What is left.** A feed that stands still holds up no write, so a long outage of a stream still ends in a gap. Waiting there would let one stream stop every shard's writes, and the deletions that make room for it on a full disk. Writes that match no feed are never held, so they can still push a backlog out of the log.

**Test.** `TestWritersDoNotOutrunAFeed`.
