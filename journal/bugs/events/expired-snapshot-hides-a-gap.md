# A snapshot that had expired hid a gap

A model found it, testing [the fix for endless gaps](snapshot-feed-gives-endless-gaps.md). A group was lost with its feed, which was created again with `SNAPSHOT`. Its consumer returned after `RETAIN`, and got one of 21 orders, with no `GAP`.

**Cause.** That fix took such a group for a new one, which begins at the oldest entry that is left.

**Fix.** It resumes at the ID with which the feed began. So it meets any later gap or expiry as any reader would, and has no minute for its first read.

**Cost.** None.

**Tests.** `TestAGroupThatWasLostBeginsAgainFromASnapshot` in `internal/redis/command`, and `events/expired_snapshot_hides_a_gap.py`.
