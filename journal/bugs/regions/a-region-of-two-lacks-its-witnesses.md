# A region of two recovered from stale folders while one of its own members was silent

**Found by** a model that reviewed the [rules for folders](../../decisions/where-a-folder-counts.md), by reading, and shown in the simulation.

East moves to other machines while west-1 is down, so only west-2 and west-3 record that. Writes are confirmed. Then east returns to its first machines, whose marks are intact. West-2 loses its disk, west-3 is silent, and west-1 comes back. West recovered from east, and confirmed writes read as absent, although west-3 still had them.

**Cause.** A cell goes on without a silent member if no other cell is in doubt. East had resumed, which is not doubt. The rule for two regions distrusted it only beside *two* members that had forgotten, and here the second witness was silent instead.

**Fix.** With two regions, a cell that has resumed counts as one in doubt for this purpose: the other's recovery needs all of its own members. With more regions, a third has the record too.

**Rejected.** Waiting only if the silent member and those that have forgotten make two. A disk that has come back old, with nothing to show it, lacks the record too.

**Cost.** With two regions, a reboot of one with a dead node, just as the other restarts, waits for that node or for an order. It did so before if the other rebooted.

**Test.** `TestARegionOfTwoReturnsFromOtherMachinesAsTheOtherLacksItsWitnesses`. The model `returning` moves a cell's members as one, and so could not show this.
