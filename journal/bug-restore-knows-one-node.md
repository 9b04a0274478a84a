# A restore died with the only node that it knew

**Found by** a model, testing restores.

**The problem.** A restore into a cluster of one shard gave up two minutes after that shard's leader was killed. An import shares the code.

**The cause.** go-redis asks for a new slot map only at its first address and at the nodes in its last map. Both were the dead node.

**The fix.** The map comes from the given address, or else from any node of `HS.LAYOUT`.

**Tests.** `TestALoaderOutlivesTheOnlyLeader` and `restore/restore_outlives_its_only_node.py`.
