# An import's check moved homes

**Found by** a model, testing import and export.

**How it showed.** `--check` drew 192 of 300 users to its region.

**Cause.** It asked with a plain `EXISTS`, which draws an idle home.

**Fix.** It reads at the home, which draws none.

**Cost.** The check of a cluster that has keys crosses regions.

**Test.** `TestAnImportLeavesDistantUsersAlone`, and `test/faults/import/check_moves_homes.py`.
