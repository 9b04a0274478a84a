# One container removed another's marks

**How it showed.** Containers shared their host's `/dev/shm`. A node that started in one removed the marks of nine running nodes in others. Their next restart counted as a reboot, and beside a dark region that stopped all writes.

**Cause.** A starting node removed every table whose folder it could not see, to free the memory of nodes that are gone.

**Fix.** A table is left alone while its node holds its lock. Asking only that would still hit a node that is restarting just then, as all of a host's containers may be. So an unused table is only stamped, and goes if it is found unused again over an hour later, with no start in between. Looking takes the lock for an instant, so a starting node tries it for half a second.

**Cost.** About 4 KiB of memory for an hour, for each folder that has been deleted.

**Tests.** `TestANeighbourRemovesOnlyMarksThatHaveLongBeenUnused`, and `field/neighbour_removes_the_marks.py`.
