# An import cut over from a replica that was not in sync

**Found by** a model, testing import and export.

**How it showed.** The replica restarted on an empty disk. The import deleted all its copies, and said that the two were equal.

**Cause.** Nothing looked at `INFO replication`.

**Fix.** Before a walk, a deletion and the verdict, the import asks the replica's primary for its offset, and waits until the replica has reached it.

**Cost.** The primary must be reachable, with the same password. Otherwise the import gives up after two minutes.

**Test.** `TestAnImportsVerdictIsTrue`, and `test/faults/import/cut_over_from_an_unsynced_replica.py`.

**What did not work.** `master_link_status` alone would not do, as a stalled link counts as up for a minute.
