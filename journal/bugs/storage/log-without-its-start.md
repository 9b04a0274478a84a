# A log without its start was no loss

**Found by** models, testing on real processes, in two forms.

- A region rebooted without the oldest file of its logs, which had all of an idle shard's unsaved entries. The cell took a true `vouch`, and 100 confirmed balances read as absent.
- A node started without its store. Its log began at a later entry than the first, and was dropped.

**Cause.** A missing start counted as damage only if the shard had both a checkpoint and later entries. The note of where the log ended was read only once damage was known.

**Fix.** That note decides. A log that begins after its checkpoint, or beside none, is a loss, and so is a note beyond the checkpoint with no entry left. The replica is then not trusted, keeps its runs and their segments, and does not count toward a `vouch`.

**Cost.** A member that crashes within 200 ms of dropping an outranked log may take that for a loss, until it has caught up.

**Tests.** `TestVouchIsRefusedByLogsWithoutTheirEntries`, `TestALogThatBeginsLateBesideNoCheckpointIsALoss`.
