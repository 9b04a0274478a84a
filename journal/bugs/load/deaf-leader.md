# One failed path between two leaders stopped a shard

**Found by** a model, testing replication, in a cluster with no third region to relay. Every user was refused, and neither leader handed over.

**Cause.** A region counts as reached if any of its nodes answers a probe, but only its leader takes letters.

**Fix.** A leader that gets no answer already sends its beacons to every member. Followers now pass those on. A leader that has been told of a region's beacons only that way for 350 ms counts that region as out of its reach, and hands over by the usual rule. Silence alone would not do, as the other cell may have no leader.

**Cost.** While the path stays down, the preferred member takes the lead back now and then, at doubling intervals, and gives it up again within a second.

**Test.** `TestLeadersThatCannotReachEachOtherHandOver`.

A path that drops only full packets has [another cure](../replication/wrong-mtu.md).
