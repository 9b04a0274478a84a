# A removed region's users lost their history's place on a second disk

**Found by** a model, reading the code. It was not shown on real processes.

With a bucket for history, the replica that takes over from a leader keeps the history of its region's own users on its disk. It took only the region's own lane for those. So after a removal, no region did that for the removed one's users, and their reads were slow after a leader's failure. Nothing was lost.

**Fix.** A removed region's lane counts as that of the nearest region which is left. That region's disks hold so much more.

**Test.** `TestARemovedRegionsUsersAreAtHomeInTheNearestThatIsLeft` covers the rule, but not the node's use of it.
