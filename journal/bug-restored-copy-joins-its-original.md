# A backup that was restored on spare hosts joined the real cluster

**Found by** a model, operating the store by its manual. [A fix](bug-changing-addresses.md) since v0.5.0 had caused it.

**How it showed.** A backup was tried out on spare hosts, with a description that had only their addresses, while the real cluster ran. Once a real node was down for 5 s, its spare twin took its place. Test writes to the spare address then overwrote 30 of 30 real balances.

**Cause.** A node that cannot reach a peer at its listed address tries the one in its saved directory, so that a rolling restart can change addresses. A backup has the real cluster's. The cluster's id, its founding and its certificates are the same.

**Fix.** A restore gets a new token key. A process that dials or probes any address other than the listed one sends a hash of its key, and is refused unless that is the peer's too. The refusal comes before it can take a name. So the restored cluster also no longer takes the real nodes for rivals, and can run.

**Cost.** One rolling restart cannot change both addresses and the token key.

**Rejected.** Dialling only addresses that this machine's earlier files listed: a gateway has no folder to keep those in, and a clone of a whole machine has them too. Undoing the earlier fix: a rolling change of addresses would split the cluster again.

**Still open.** A copy that keeps the token key, against the manual's steps. Its folders, files and calls are just those of a node that moves to another host amid a change of addresses.

**Tests.** `TestARestoredNodeIsRefusedAtTheAddressesInItsBackup`, and `operator/restore_drill_joins_production.py`. With `--same-key` that is expected to fail.
