# RESTORE refused a stream within its stated limit

**Found by** a model, testing import and export.

**How it showed.** 85,000 tiny entries were refused as over 16 MiB.

**Cause.** The decoder's budget charged each entry's four numbers as if they were kept.

**Fix.** It gives half of that back.

**Cost.** None.

**Test.** `TestAStreamOf90000EntriesIsRestored`.
