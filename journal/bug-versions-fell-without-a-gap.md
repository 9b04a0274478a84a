# A key's version fell, with no gap

A model found it, testing feeds. A feed was dropped, and created again with `SNAPSHOT`. Its consumer resumed with no error, and a key's versions went 20, 1, 2. As the manual advises, it skipped what looked like repeats, and so kept an old value. A whole restore did the same.

**Cause.** A version is the stream's count of entries, which each feed began anew. A lost group [goes on to a snapshot without a gap](bug-snapshot-feed-gives-endless-gaps.md).

**Fix.** A feed with `SNAPSHOT` whose name has been used begins its count at the date in microseconds. A stream knows that from the note that a drop or a restore leaves. The feed may have more streams than the last, so the order opens the first, and tells the others what that found.

Giving the gap would have brought back the endless gaps. Carrying the count in the note would miss a key that changes streams, and all that came after a restore's moment.

**Cost.** Such a feed no longer begins at version 1, as it did in v0.7.0, and `XINFO` gives the same large count. Every other feed does, so a consumer must forget its versions after a gap. Creating a feed with `SNAPSHOT` takes one more trip. Like an entry's ID, the order of two feeds' versions rests on the date, so it needs the earlier feed to have lasted longer than the clocks differ.

**What is left.** A restore to before the feed's creation [leaves no note](bug-restarted-consumer-misses-a-new-feed.md#a-group-that-is-younger-than-the-backup). And if an order stops half done, another feed's order can have the relays open the streams. They do not ask the first, so a stream that the earlier feed lacked begins at 1. Raising its count later would not bring back what a consumer has skipped, and beginning at the date whenever a relay opens a stream would do so for first feeds too. A mark in the catalog would do, but has not been tried. `TestVersionsGrowInANewStreamThatARelayOpens` is expected to fail.

**Tests.** `TestVersionsGoOnGrowingInASnapshotThatGivesNoGap` in `internal/redis/command`, `TestVersionsGrowWhenAFeedReturnsWithMoreStreams` in `internal/lab/sim`, and `events/versions_fall_without_a_gap.py`.
