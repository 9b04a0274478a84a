# `--match` hid that a cluster was half restored

**Found by** a model, testing backups.

**The problem.** Amid a whole restore, `export --match` exited with 0 and half of the orders. So did `restore --match` from a backup of that moment, which also copied the restore's note.

**The cause.** The export saw the note only if that matched, and a restore of chosen users never looked for it.

**The fix.** Both look for it whatever the pattern, and fail. A user who is named by `--partition` and is missing was already an error.

**The cost.** An export whose pattern names one user also reads the note's shard.

**Tests.** `TestAWholeRestoreKeepsClientsAway` and `restore/narrow_export_passes_a_half_restored_cluster.py`.
