# Bug: a moved slot and a planned failover stop an import

Open. **Found by** a model, testing [the guard against a source that has gone back](import-from-an-emptied-server.md).

**How it showed.** A primary gave an empty slot away, and handed over to its replica before the import had looked again. Keys were updated. The import said that the source might have gone back to older data, though it had lost nothing. `--accept-restart` goes on.

**Cause.** An offset vouches only for a successor with the very same slots. And an import reads first if any slot has moved.

**Why it stays.** Both rules were added as the import had deleted the only copies of keys without them. A successor with fewer slots could pass within one run, if the state had each history's slots. That has not been tried. Between two runs, nothing shows where a slot has been.

**Tests.** `TestASuccessorWithFewerSlotsGoesOnFromItsPrimary` and `import/moved_slot_and_planned_failover_stop_an_import.py`, which are expected to fail.
