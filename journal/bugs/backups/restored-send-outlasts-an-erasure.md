# A restored send outlasted its receiver's erasure

**Found by** a model, in the work on [sent values that outlast an erasure](../erasure/sent-value-outlasts-an-erasure.md).

A backup can hold a send that has run, but has yet to be settled. A whole restore brings it back into its sender's outbox. If the receiver was erased later, the value stayed in the files of the sender's shard, until that shard's next purge or merge.

**Cause.** A receiver listed a sender's shard only for a send that it ran. It rightly passed over the restored one as a repeat.

**Fix.** It lists the shard of every restored send (`deliver`, in `command/sends.go`). That costs one more read for each.

**Test.** `TestErasingAReceiverPurgesASendThatWasRestoredAfterItHadRun`.
