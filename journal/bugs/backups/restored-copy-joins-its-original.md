# A backup that was restored on spare hosts joined the real cluster

**Found by** a model, operating the store by its manual. [A fix](../operations/changing-addresses.md) since v0.5.0 had caused it.

**How it showed.** A backup was tried out on spare hosts, with a description that had only their addresses, while the real cluster ran. Once a real node was down for 5 s, its spare twin took its place. Test writes to the spare address then overwrote 30 of 30 real balances.

**Cause.** A node that cannot reach a peer at its listed address tries the one in its saved directory, so that a rolling restart can change addresses. A backup has the real cluster's. The cluster's id, its founding and its certificates are the same.

**Fix.** A restore gets a new token key. A process that dials or probes any address other than the listed one sends a hash of its key, and is refused unless that is the peer's too. The refusal comes before it can take a name. So the restored cluster also no longer takes the real nodes for rivals, and can run.

At first an address counted as listed if the directory knew no other. A tester left one node out of the spare description, and the spare gateway wrote to the real one. Only the process's own file counts now.

That left copies that keep the key, which v0.5.0 had kept apart. So each machine also notes, beside a node's roster, the addresses that its files have listed. A node dials no other announced address until it has seen records that have only those. A backup's never do while they still have an address of the real cluster.

**Cost.** One rolling restart cannot change both addresses and the token key. While the key is being replaced, a node whose file lacks an added node cannot call that one if their keys differ. A node that moves to a new machine does not find peers that have yet to move to their new addresses. So nodes move to new machines one for each edit of the description, or together.

**Rejected.** Undoing the earlier fix: a rolling change of addresses would split the cluster again.

**That left a gap** for copies that keep the token key, against the manual's steps. A clone of a whole machine has its notes too, and is just like a machine whose address changes. And a gateway or an empty node has no saved records, so it may trust its first ones, and then hear of the backup's. A node that the spare description leaves out, also against those steps, is still known by its real addresses. With the same key it is called there, and with any it may be named to cluster clients.

**Tests.** `TestARestoredNodeIsRefusedAtTheAddressesInItsBackup`, `operator/restore_drill_joins_production.py`, also with `--roll` and `--same-key`, and `operator/drill_without_one_node_joins_production.py`.

**Later.** `restore-folders` closes that gap, as it writes a new founding and refuses a description that lacks a node: see [where a folder counts](../../decisions/where-a-folder-counts.md). The first script shows it with `--same-key --clones`, and the old guards with `--by-hand`.

The gap stayed for copies that are put in place by hand. It was for a while an assumption of the promises, which made them weaker than v0.6.0's, and its test was removed. It then became a known issue again. The copied nodes wait for an order, but nothing kept a gateway from dialling.

## The rule that closed it

With a node left out and the same key, a spare gateway overwrote 15 of 60 real balances.

Nothing on a disk can tell a copy from its original, as a clone has all of it. The one thing that a copy must change is the cluster's file. So a process that dials an address which its file lacks sends a hash of each node's id and address there, and the listener refuses it unless one is also its own (`transport/kin.go`). That holds for gateways, empty nodes, clones and probes alike. A process adds the nodes that have accepted it, so a gateway can outlive all those in its file. The machine's note of addresses, and the guess of when records could be trusted, are deleted. Slot maps prefer nodes in the file as stand-ins, so a copy does not name a node that it left out.

One harmless history looks the same as a copy: a rolling restart that changes every address at once. It now takes two rounds, and `init` says so. `rolling_change_of_addresses.py` moves eight nodes of nine and then the last, under the same limits. A flag for `init` could have allowed one round, at the cost of a field that v0.6.0 cannot read.

v0.6.0 makes no such check, and gives a name away before it answers. So the dialler claims to need format 6 if its file has the node elsewhere, or as gone.

For a node that its file had never heard of, it at first made no such claim, as a process with an old file must reach added nodes during the upgrade. The dialler has the same file and records in a copy, so we thought that only the listener could tell. But it also knows whom it has met. It now calls such a node only after a node of v0.6.0 has called it, or taken its call at a listed address. No real node knows a copy's addresses, so that never happens in a copy that runs later releases. A copy that runs v0.6.0 itself calls the real nodes whatever a later release does.

**Cost.** A gateway with an old file that starts when only added nodes still run v0.6.0 cannot reach those. A node can once one has called it. The log says to upgrade them, or to give the process the latest file.

**Tests.** `kin_test.go`, `TestClientsAreNotSentToAnUnlistedNodeThatNobodyHasHeard`, and both scripts with `--by-hand --same-key`.
