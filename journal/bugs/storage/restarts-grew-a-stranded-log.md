# Restarts made a stranded log grow

**Found by** a model, testing the store on real processes, in two ways. Each takes a replica without a leader, whose log is [carried forward](log-kept-for-ever.md), and plain restarts.

## The original kept the disk

After some restarts under load, two nodes let go of no more log: 1,056 MiB, with a `kept_log` of 128.

**Cause.** Segments go from the oldest on, so the disk may have the end of a carried log's original, and then the whole copy. A replay took that end for a run that was cut off, and made a [remnant](../replication/outranked-tail.md) of it. Remnants keep their segments until the cell is led.

**Fix.** A start leaves out of its remnants the entries that the log itself has. Nothing is lost by that: a recovery asks for the log too, and whatever the log later gives up becomes a remnant then.

**Rejected.** Letting remnants keep no segments. They may be the only copy of a confirmed write, so those that the log lacks [are carried too](remnants-pin-the-log.md).

## Each start carried more

With no writes at all, each restart grew a log by a third, from 192 to 640 MiB.

**Cause.** Carrying is paid for with the bytes that were logged. A start counted all that were on the disk, and none as spent.

**Fix.** A replay charges for each entry that it meets again, as the carry did. The same log now stays at 224 MiB.

**Cost.** A carry that a crash has cut short is paid for twice, and so may wait for more writes.

**Tests.** `TestTheRestOfACarriedLogsOriginalKeepsNoSegment`, `TestARemnantKeepsWhatTheLogLacks`, `TestAStartGivesNoCreditThatACarryHasSpent`, `logs/restarted_stuck_cell_pins_the_log.py` and `logs/restarts_multiply_a_stranded_log.py`.
