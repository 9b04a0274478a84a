# A new feed with a snapshot gave a gap at every start

A model found it, testing the fix for [a restarted consumer](restarted-consumer-misses-a-new-feed.md). After a whole restore, the example shop exited with `ErrGap` at every start. Creating the feed again with `SNAPSHOT`, which is the manual's remedy, gave the same.

**Cause.** A group that was lost with an earlier feed got a gap, whatever the new feed had.

**Fix.** A stream notes where its feed began, if that has a snapshot. Such a group begins there, as in v0.7.0. The list of lost groups stays, in case a feed without a snapshot follows.

To give the gap just once would not do. A consumer stops at its first stream's gap, so the other streams would each give theirs after the rebuilding.

**Cost.** A snapshot names no key that was deleted between the two feeds, so whoever creates it has to begin their copy afresh.

**Tests.** `TestAGroupThatWasLostBeginsAgainFromASnapshot` in `internal/redis/command`, and `events/snapshot_feed_gives_endless_gaps.py`.

**Replaced.** Now [every group that resumes gets a gap](../../decisions/missing-groups.md), and the shop starts over.
