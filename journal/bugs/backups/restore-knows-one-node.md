# A restore died with the only node that it knew

**Found by** a model, testing restores.

**The problem.** A restore into a cluster of one shard gave up two minutes after that shard's leader was killed. An import shares the code.

**The cause.** go-redis asks for a new slot map only at its first address and at the nodes in its last map. Both were the dead node.

**The fix.** It is given some more of the region's nodes: the other leaders, or if there are none, the other replicas.

**What did not work.** The first fix asked the nodes of `HS.LAYOUT`, which lists only leaders too.

**What is left.** To list replicas takes the `admin` right. An import without it, into one shard and through its leader, has to be resumed at another node.

**Tests.** `TestALoaderOutlivesTheOnlyLeader` and `restore/restore_outlives_its_only_node.py`.
