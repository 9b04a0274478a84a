# A whole restore took a cluster that had been in use

**Found by** a model, by reading, and then shown by `restore/emptied_cluster_behind_a_gateway_keeps_its_ids.py` and `restore/whole_restore_hides_users_from_earlier_moments.py`.

**The problem.** [An earlier fix](restore-into-an-emptied-cluster.md) let an emptied cluster pass if what it remembered equalled the moment's. That had three holes:

- It compared a copy, which takes the nodes. Through a gateway it could ask only about sends, so a `ONCE` id stayed, and a payment that the restore had taken back was confirmed again without running.
- It looked only at the backup's own cluster, and at one that had had a restore. A rehearsal by import was never examined.
- The restore brings tombstones, and those hid users in the cluster's own earlier backups.

**The fix.** Nothing is compared. A whole restore refuses the backup's own cluster, one whose fence has ever been lifted, and one that remembers any send or `ONCE` id. For the last it sends `HS.FENCE LEFTOVERS`, which any node or gateway answers by a survey of each shard, as it does `DBSIZE`. An erased user's ids do not count, since operators are told to repeat erasures in the new cluster. The copy, the comparison and the special case for gateways are gone.

The first survey scanned each slot, and passed its Go tests. The script showed that it missed every id that a checkpoint had moved to a file, as those have no order. It now reads a snapshot as a copy does, up to the first find, and the test looks after a checkpoint too.

A lifted fence now means a used cluster, so a mistyped `--at` must not raise one. The moment is opened first. Damage that is found later leaves the fence up, as an interruption does, and another moment or backup can still fill the cluster.

| Considered | Why not |
|---|---|
| Have each lane note its first write | It alone would be exact. But it adds stored state to the path of every write, and one `SET` to try a new cluster would force a second founding amid a disaster. |
| Found a cluster with its fence up | Exact too, but every way of founding would need an option, and every recipe for a restore would change. |
| Refuse if the nodes cannot be reached | [A new cluster behind a gateway](../replication/new-cluster-is-called-used.md) must be filled. |

**What is left.** A cluster that never had a restore, and whose keys, ids and sends are all gone, cannot be told from a new one. If it is filled from another cluster, that one's erasures also count for its own earlier backups, as if they had been repeated there. Such a restore or export says how many users it leaves out.

**The cost.** The target's nodes and gateways must be newer than v0.8.0. A restore that was given up needs a new cluster for a second try.

**Tests.** `TestBehindAGatewayOnlyAClusterThatWasUsedIsRefused`, `TestAWholeRestoreKeepsClientsAway` and `TestIDsAndSendsAreLeftoversAndAnErasureIsNot`.
