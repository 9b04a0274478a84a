# A restore through an old gateway had no fences

**Found by** a model, testing backups, with `test/faults/restore/old_gateway_restores_without_a_fence.py`.

**The problem.** After `finish-upgrade`, with a gateway of v0.7.0 as `--addr`, clients read and wrote a user who was half restored.

**The cause.** The commands took the cluster's format from `--addr`, and such a gateway says 6 for ever.

**The fix.** An earlier format is believed only from a node. A restore or an import that finds a newer node uses that in the gateway's place.

**The cost.** Before `finish-upgrade`, a restore has to reach some node.

**Test.** `TestTheFormatIsNotThatOfAnOlderGateway`.
