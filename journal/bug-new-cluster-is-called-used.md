# Bug: a new cluster behind a gateway is refused as used

Open. **Found by** a model, testing the refusal to restore into an emptied cluster, which caused it.

**How it showed.** All disks were lost, and the cluster was founded again with the same files. A whole restore through a gateway, from a host that could reach no node, said that the cluster had been in use. It works from a host that reaches the nodes, or with new files from `init`.

**Cause.** `refuseEmptied` takes a cluster with the backup's id for the backup's own, whatever its founding. It refuses such a cluster unseen if it cannot reach the nodes.

**A cure to try.** Compare the founding too, and say that the nodes were out of reach. No fix has been tried, and there is no test yet.
