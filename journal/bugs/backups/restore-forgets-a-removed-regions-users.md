# Bug: a restore forgot the homes of a removed region's users

**Found by** a model, testing backups and the removal of regions.

**How it showed.** A region was removed, so its neighbour was the home of its users. A whole restore of a later backup put them all in the region of `--addr`, without their pins, and reported success. An export named the removed region as their home.

**Cause.** A removal leaves partitions in their lane, and a backup names a home by its lane.

**Fix.** `backup.json` now lists each removed region's heir. A restore uses that if the new cluster has no region of the lane's name, and an export always does.

**Cost.** The list has no dates, so an export of a moment before the removal names the heir too. A running backup learns of a removal at its next check, within five minutes. v0.7.0 ignores the list.

**Tests.** `TestARemovedRegionsUsersAreRestoredToItsHeir`, and `restore/restore_forgets_homes_from_a_removed_region.py`.
