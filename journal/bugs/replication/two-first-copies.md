# A new backup could begin with a short span of its own

**The problem.** `TestScheduledBackupsOutliveARegionAndRestoreIntoAnotherShape` failed once, on a host with four times as much work as cores. The backup listed a span of 18 ms, and then one that began 10 ms later. Nothing was lost, but the moments in between could not be restored to.

**The cause.** Two replicas both found no generation of a shard, and each made a first copy. One gave way after storing its own. The other had no earlier generation in hand, so it did not carry that one's log up to its own snapshot. The same could follow a gap.

**The fix.** A follower whose copy continued no generation looks at the archive again, and stores the earlier generation's log up to the later copy. `TestTwoFirstCopiesLeaveNoDateBetweenThem` finishes the two in both orders.

The first idea was to look just before finishing. Both could then look, find nothing, and finish. Looking afterwards means that at least one finds both.

## A failure that stayed in status

A node's last failure is shown until the shard has been backed up since. But a replica that had come to lead its shard, or had lost it, no longer watched the other followers, and so showed that failure for good. Any other showed it through its ten seconds of rest. Replicas now watch while they lead or rest, and a shard that has gone is left out.
