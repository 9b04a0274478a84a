# Pruning kept a killed writer's journal for a day

One tester suspected it from the code, and another showed it with `test/faults/backup/prune_keeps_a_killed_writers_journal.py`.

**The problem.** `backup create --follow` was killed just after a user's write, and the user was then erased. A later run copied the shard again, and `backup prune --keep 1s` deleted the first copy with its log. The value was still in a page of the dead writer's journal. No restore or export reads that page, as its generation is gone, but the backup's key opens it.

**The cause.** `PruneJournals` took a journal for abandoned only once the backup had got a day beyond it, whatever `--keep` said. A journal's date is that of its data, so a live writer that is hours behind looks like a dead one. An unfinished copy stayed for a day too.

| Option | Against it |
|---|---|
| Delete a journal once all its generations are gone | It misses one that also has a shard whose copy is kept. |
| Rewrite the page without the pruned generation | It could put an old page back over a live writer's. |
| Pages say when they were stored | That compares two machines' clocks, and a paused writer would still go on in a ring that is gone. |
| **Watch the ring** | A pruning that finds such a ring takes 20 s. |

**The fix.** A pruner deletes a ring that ends before the cutoff and gets no page for 20 s. A writer whose page is stored over 15 s after it began the one before moves everything to the logs before it reports that page, and gives the ring up. So no page is reported in a ring that a pruner may have seen standing still, and only the clocks' rates matter. Failing such a page instead would never let a slow bucket make progress.

An unfinished copy now goes once a later one has every moment that is kept. If its writer is alive after all, it finds the damage at its first check, and copies again. That takes a `--keep` shorter than a copy.

**Tests.** That script, `TestPruningTakesADeadWritersJournalAndLeavesALiveOne`, `TestAWriterThatWasTakenForDeadReportsOnlyWhatTheBackupHas` and `TestPruningTakesAnUnfinishedCopyThatWouldAddNoMoment`.
