# A whole restore into an emptied cluster dropped sends

**Found by** a model, testing backups.

**The problem.** After every key had been deleted, the cluster was restored into itself. The restore exited with 0, and the sends that were under way at its moment had vanished.

**The cause.** It took a cluster without keys for a new one. But receivers still remembered those sends, and took them for repeats. Later `ONCE` ids stayed too, though their writes were undone.

**The fix.** If the cluster is the backup's own, or has had a restore's fence, the restore first captures it. It refuses one that remembers other sends than the moment does, or an id that the moment lacks. To refuse every id, as it did at first, stopped a harmless restore of a later moment.

**The cost.** A few seconds in those two cases, and one more reading of the backup if the cluster remembers anything. If no node can be reached directly, the backup's own cluster is refused, and another is [asked only about sends](../replication/new-cluster-is-called-used.md).

**Tests.** `TestRestoringOneUserKeepsTheTotalOfTheirSends` and `restore/whole_restore_into_an_emptied_cluster_drops_sends.py`.

**Since then,** [a plain refusal](whole-restore-into-a-used-cluster.md) has replaced this fix.
