# Bug: a new cluster behind a gateway was refused as used

**Found by** a model, testing [the refusal to restore into an emptied cluster](../backups/restore-into-an-emptied-cluster.md), which caused it.

**How it showed.** All disks were lost, and the cluster was founded again with the same files. A whole restore through a gateway, from a host that could reach no node, said that the cluster had been in use.

**Cause.** `refuseEmptied` took a cluster with the backup's id for the backup's own, whatever its founding. It refused such a cluster unseen if it could not reach the nodes.

**Fix.** Only the same founding is refused unseen, and the error says that the nodes are out of reach. That alone would have let in a cluster that `restore-folders` had filled, which has a new founding and the old sends. So the restore asks, through the gateway, whether any of the backup's senders or receivers has a counter of sends there. It asks the same of a cluster that has had another restore, which was not examined before.

**Cost.** In those cases the backup is read once more. `ONCE` ids cannot be listed through a gateway, so such a cluster keeps those that it has, as it does when chosen users are restored.

**Tests.** `TestBehindAGatewayOnlyAClusterThatWasUsedIsRefused`, and `restore/new_cluster_behind_a_gateway_is_called_used.py`.

**Since then,** [a survey that gateways answer](../backups/whole-restore-into-a-used-cluster.md) has replaced this fix.
