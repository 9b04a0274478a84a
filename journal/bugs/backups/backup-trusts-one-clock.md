# Backups and restores trusted one node's clock

**Found by** a model, testing clocks, with `test/faults/restore/backup_trusts_one_slow_clock.py` and `restore_trusts_one_fast_clock.py`.

**The problem.** Through a cut-off node with a slow clock, `backup create` added nothing and succeeded. Through one with a fast clock, a restore deleted keys that had an hour to live.

**The cause.** A node that could not tell the date gave its machine's as the cluster's.

**The fix.** It now says so. The command then asks other nodes, and fails if none can tell within 20 seconds. The machine's date stays in the reply, as v0.7.0's commands would take its absence for 1970.

**Test.** `TestTheDateIsNeverThatOfOneMachinesClock`.

## Pruning

`backup prune --keep` counted back from its own machine's clock, so a fast one deleted all but the latest copy. It now counts from the backup's latest moment, if that is earlier. `TestPruningGoesByTheBackupsOwnDates` shows it.
