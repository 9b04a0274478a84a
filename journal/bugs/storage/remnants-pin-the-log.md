# Remnants keep a node's whole log

**Found by** a model, reading the code for [a relative](restarts-grew-a-stranded-log.md), and then shown on real processes.

In a region of five, a leader logs some entries alone, and the next one overwrites them. Two nodes then die, and the former leader is restarted while those entries are still on its disk. It let go of no more log, whatever `kept_log` was, until its cell had a leader. No write was lost.

**Cause.** A replay makes [remnants](../replication/outranked-tail.md) of the overwritten entries, and only a cell that is out of doubt ends those. A log is [carried forward](log-kept-for-ever.md), but remnants were not: a replay would take them for the log's new tail. The same goes for a log that a copy of the data has replaced, and for runs that damage has cut off.

**Fix.** Remnants are carried too, as records of two new classes: a run's first entry, and its others. A replay makes remnants of those, and never puts them in the log. The old places are kept until the whole copy is durable, and an offering that is under way follows the move. Of the log and the remnants, the older goes first, so neither uses up the other's credit. A start keeps one of each run that it meets twice.

| Option | Verdict |
|---|---|
| Let remnants keep no segments | They may be the only copy of a confirmed write. |
| Note on the disk that they were given up before the restart | Does nothing for a cell that stays in doubt, and gives up entries that a recovery finds today. |
| One new class | Tried. Runs that follow on were joined by a replay, and their originals then passed for others. |
| Keep the order in which a replay meets the runs | Tried. That depends on which segments are gone, so they are sorted by their ends. |

**Cost.** Remnants are written again each time that they fall behind `kept_log`, out of the same third of the log's bytes. A start may keep some entries twice, if what is left of an original spans several runs.

**Runs that damage has cut off** go with the remnants, from format 7. Their first entry has a third class, by which a start that still lacks entries takes them up for mending again. A mend that is under way starts again once they have moved.

**Tests.** `TestAnOverwrittenTailIsCarriedWithItsLog`, `TestCarriesAndCrashesChangeNeitherTheLogNorItsRemnants`, `TestAnOfferingFollowsItsRemnantsInTheirOrder` and `logs/overwritten_tail_pins_the_log.py`, and for damage `TestARunThatDamageHasCutOffIsCarried`.
