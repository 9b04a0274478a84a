# A region that was never added stopped the cluster at its next restart

**Found** by a model, testing changes of regions: `regions/cancelled_region_stops_a_restarted_cluster.py`. A region was described, and then taken out of the description. After a power cut, every shard waited for word from it.

**Cause.** There were two. `regions remove` was refused, as the running nodes did not list the region, though their files did. And the file keeps every region's number for good, so cells that had all restarted asked one that had no nodes.

**Fix.** Nobody waits for a region whose nodes have no addresses. It could never answer, so the wait could only end in `vouch`. `regions remove` now restarts the nodes with their new file first, as `regions add` does.

**Tests.** `TestNobodyWaitsForARegionThatIsNoLongerDescribed`, and the script for the command.
