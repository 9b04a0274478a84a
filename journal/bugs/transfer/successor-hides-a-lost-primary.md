# A failover hid from an import that a primary had come and gone

A model suspected it by reading, and another showed it on Valkey 9.1. An import was interrupted. A new primary took 100 slots and died, and the operator gave those back to the first primary, without their keys. That one then failed over. The resumed import deleted its 15 copies of the lost keys, and exited with 0.

**Cause.** A primary's own counts show that keys have left it. Its successor is judged only by its slots, which were as before, and by its replication offset, which had only grown.

**Fix.** The import notes the cluster's epoch at each survey. A new primary takes an epoch for its first slot, and so does each election. So if any primary has been succeeded, each epoch since the last survey must be that of a present primary. Otherwise every key is read first, and the import stops if any differs.

| Option | Against it |
|---|---|
| Trust no successor in a cluster | Every failover of a busy source would stop the import. |
| Compare the lists of nodes | The operator may have had the dead one forgotten. |
| Count `CLUSTER SETSLOT` on the other primaries | Only some tools send it to all, and Redis 6 has no such count. |

**Cost.** A busy source needs `--accept-restart` after a failover that took two elections, or after any failover if the state file is from v0.8.0.

**Tests.** `TestASuccessorHidesNoPrimaryThatCameAndWent`, and `import/successor_hides_a_primary_that_came_and_went.py`, whose control has a plain failover.
