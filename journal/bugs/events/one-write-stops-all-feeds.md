# One write stopped all of a shard's feeds

A model found it, testing sends and feeds, with `test/faults/events/one_write_stops_all_feeds.py`. A transaction renamed a hash of 8.5 MB, and deleted 140 keys with long names. No later write of its shard reached any feed.

**Cause.** All that one log entry had for a stream went into one append. That passed the limit of 16 MiB, and was repeated for ever.

**Fix.** A batch now ends at 96 KiB, between any two changes. The stream remembers how many changes it has of an entry that is not whole yet, so a new relay may cut the entry differently. The pieces of one change stay together, as `more` promises.

**Not taken.** A higher limit for appends would still fail on a slow link. Refusing the write would let a feed break programs that work without it.

**Cost.** It needs format 7. Until the upgrade is finished, such a write arrives with its values omitted, ten seconds late.

**Test.** `TestAWriteWithManyChangesIsAppendedInParts` in the simulation.
