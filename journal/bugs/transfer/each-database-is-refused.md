# Each of two databases was refused for the other

**Found by** a model, testing import and export.

**How it showed.** `--db 0` and `--db 1` both needed `--skip`.

**Cause.** Other databases counted as left out, even when one was chosen.

**Fix.** With `--db` they are only mentioned. Choosing an empty one beside others is still refused.

**Cost.** None.

**Test.** `TestAnImportsVerdictIsTrue`, and `test/faults/import/each_database_is_refused.py`.
