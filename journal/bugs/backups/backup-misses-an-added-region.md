# A following backup did not name an added region

**Found by** models, testing backups and regions, with `test/faults/restore/follow_misses_an_added_region.py` and `test/faults/regions/following_backup_loses_homes_in_an_added_region.py`.

**The problem.** A restore scattered the users of a region that was added while `backup create --follow` ran, and dropped their pins.

**The cause.** The command kept the list of regions that it began with, and a reader ignored a header with an unknown lane.

**The fix.** Before a follower stores an entry of a new lane, it asks the nodes for the region's name, and adds that to `backup.json`.

**Test.** `TestARegionIsNamedBeforeItsEntriesAreStored`.
