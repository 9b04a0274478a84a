# One replica's wrong data overwrote the sound ones

**Found by** a model, testing the store on real processes. One node had silently lost a table, and led its cell. One `APPEND` later, 300 balances that nobody had written to were wrong in every region.

**Cause.** The `APPEND` was logged as a [patch](../../decisions/patches.md), which fitted no sound replica. Each took that for damage of its own, and copied the only replica that reported none. But a misfit shows that two replicas differ, and not which is wrong.

**Fix.** A misfit is no longer damage. The value becomes a marker that no read returns, and the replica opens a *dispute* (`internal/core/dispute`), which it saves with its data. Every replica that hears of it stops serving the shard and takes no copy, so all come to rest at the same positions. They exchange digests. One wins if it is found in more than half of all regions, and has more support than any other. Whoever cannot show that digest sets its data aside, and is then mended like a damaged replica. The verdict's number is repeated for ever, for a node that was away or returns on an old disk.

If the patch's author was wrong, that one value is lost: the old one lacks the confirmed change, and the author's lacks an earlier one. It is an error to read until it is deleted.

| Tried, on paper | Why not |
|---|---|
| Count the regions that share the misfit | A later put of the whole value hides it from those that have yet to look. They then side with the author. |
| Ask who wrote the patch | Followers compose patches, and Pebble applies them much later. |
| Compare digests while writes go on | Regions apply the lanes in different orders, and are never at the same positions. |
| Drop the patch, and keep the old value | It loses a confirmed write without a word, and patches that were composed cannot be parted. |

Two more mistakes went with it. A patch that did not fit the value in memory was left to the base, whose *older* value it could fit, and so a sound replica took on the author's. And Pebble's merger failed on patches whose value a pending range deletion had removed, so a sound replica took a deleted hash for damage. The merger now yields the marker, and only a reader raises a dispute.

**Cost.** The shard is not served in any region while its replicas read all their data, and for as long as no digest wins. A node that is down meanwhile is rebuilt, though it may be sound. After a dispute, each of the shard's replicas sends the others five small messages a second. A lost value's entry in the index of deadlines, and a lost collection's members, stay behind when it is deleted.

**What it cannot do.** Wrong data that passes its checksums is served until a patch shows it, and a whole value that is written from it shows nothing. The dispute is not in the model, which has no data.

**Tests.** `disputes_test.go` in `internal/lab/sim` and `test/cluster` plant older values in stores. `TestAPatchThatDoesNotFitLosesOneValue` and `TestAPatchIsNotFittedToAnOlderValue` are the store's, and `TestCount` has the rule.
