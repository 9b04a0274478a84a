# A fast region's last writes were left out of a backup's moment

**Found by** a model, testing clocks, with `test/faults/restore/fast_region_leaves_writes_out_of_a_restore.py`.

**The problem and its cause.** One region's clocks were 0.8 s fast, which is allowed. `backup create` ended once it had passed its own start, by another region's clock. A write from just before had a later date, and so was not in that moment.

**The fix.** A run goes on to two seconds after its start, which is the most that two nodes' dates differ by.

**The cost.** `backup create`, and an export from a running cluster, take at least two seconds.

**Test.** `TestARunWaitsForWritesThatAFastClockHasDated`.
