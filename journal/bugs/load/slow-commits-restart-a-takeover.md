# Slow commits made a takeover begin again

**Fixed. Found by** a [recorded run](../../reviews/review-of-the-speed-work-and-new-features.md) with large values, 1% loss and overload. A returning region twice sealed its lane and did not take it, and the lane had no owner for 5 and 7 s. Its epochs show two and three attempts.

**Cause.** A bidder commits its own seal, and then the others commit theirs. It had one second for both, and otherwise began again with a higher epoch, which needs the same two commits. Each new seal also kept the other regions from bidding. So while commits took half a second, the lane was without an owner until two happened to be quick.

The first guess was that the last large entries could not be fetched in time, and fast writes over lossy links did not show it. Slow disks did, at once. That run's logs cannot tell which of its commits were slow.

**Fix.** A bidder that is in touch with enough regions waits up to 5 s for their seals, and likewise for its own cell to commit what it adopts.

| Each job of every disk takes up to | Longest gap in writes, before, in three seeds | After, in six |
|---|--:|--:|
| 300 ms | 4.1 s | 2.4 s |
| 400 or 500 ms | 6.4 s | 2.9 s |

**Test.** `TestALaneGoesBackOverSlowDisks`.
