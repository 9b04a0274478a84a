# An export gave a group a false lag

**Found by** a model, testing import and export.

**How it showed.** In Redis 8.8, a group that had read all of a trimmed stream had a lag of 3,000.

**Cause.** Redis lowers `ENTRIESREAD` to the entries added so far, and the export set that count after it made the groups.

**Fix.** It sets the count before them too.

**Cost.** One more command for a large stream.

**Test.** `TestAGroupIsMadeOnceItsStreamHasAddedWhatItHasRead`, and `test/faults/import/export_gives_a_group_a_false_lag.py`.
