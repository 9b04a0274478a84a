# An import dropped the keys of a source with a slow clock

**Found by** a model, testing import and export.

**How it showed.** The source was ten minutes behind. None of its sessions was copied, and the import said that the two were equal.

**Cause.** It judged expiries by its own machine's date, in all three steps.

**Fix.** A key that the source returns exists. The import reads `TIME` from both sides, and if they are over a second apart, it moves dates by the difference. It starts again if a clock is set, and refuses a cluster whose primaries disagree.

**Cost.** The source must allow `TIME`.

**Test.** `TestAnImportsVerdictIsTrue`, and `test/faults/import/slow_clock_of_the_source_drops_keys.py`.
