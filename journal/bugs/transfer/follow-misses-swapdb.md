# A following import missed SWAPDB

**Found by** a model, testing import and export.

**How it showed.** It said that the cluster had every change, with every key out of date.

**Cause.** The source sends no notice of a swap.

**Fix.** The comparison comes before the verdict. The import also starts again when the source's count of `SWAPDB` calls, its process, its history or its slots change. So a swap, a restart or a moving slot cannot spoil the comparison itself.

**Cost.** Resharding the source makes the import start again until it ends, or fail after ten tries if it is not waiting for a cut-over.

**Test.** `TestAnImportsVerdictIsTrue`, `TestAnImportFollowsRandomCommands`, and `test/faults/import/follow_misses_swapdb.py`.
