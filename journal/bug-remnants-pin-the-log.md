# Remnants keep a node's whole log

**Open.** **Found by** a model, reading the code for [a relative](bug-restarts-grew-a-stranded-log.md), and then shown on real processes.

In a region of five, a leader logs some entries alone, and the next one overwrites them. Two nodes then die, and the former leader is restarted while those entries are still on its disk. It lets go of no more log, whatever `kept_log` is, until its cell has a leader. No write is lost, and the node's replicas [stop taking entries](bug-small-disk-stays-aside.md) before the disk is full.

**Cause.** A replay makes [remnants](bug-outranked-tail.md) of the overwritten entries, and only a cell that is out of doubt ends those. A log is [carried forward](bug-log-kept-for-ever.md), but remnants are not: a replay would take them for the log's new tail. The same goes for a log that a copy of the data has replaced, and for runs that damage has cut off.

**Nothing was tried.** These were weighed:

| Option | Verdict |
|---|---|
| Let remnants keep no segments | They may be the only copy of a confirmed write. |
| Note on the disk that they were given up before the restart | Does nothing for a cell that stays in doubt, and gives up entries that a recovery finds today. |
| Carry them, as records of a new class | The likely cure. A replay must put whole and partial copies in order, and an offering that is under way must follow the move. A mistake there loses writes, which is worse than this bug, and there was no time to test it. |

**Tests.** `TestAnOverwrittenTailIsCarriedWithItsLog` and `logs/overwritten_tail_pins_the_log.py` are expected to fail.
