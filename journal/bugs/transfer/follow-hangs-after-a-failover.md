# A following import hung after a failover

**Found by** a model, testing import and export.

**How it showed.** About 3% of the source's failovers left it silent for good, and deaf to `SIGTERM`.

**Cause.** A link's reader blocked on a reply that nobody would take, and stopping the watch waited for that reader.

**Fix.** The reader gives up with the watch. A scan whose primary is gone starts again on the new ones. And the command ends within a second of a signal, whatever it waits for.

**Cost.** A primary that freezes can still delay the import by a minute.

**Test.** `TestALinkEndsThoughNobodyTakesItsReplies`, `TestAnImportDoesNotHang`, and `test/faults/import/follow_hangs_after_a_failover.py`.
