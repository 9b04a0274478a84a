# A dead node without slots stopped an import

**Found by** a model, testing import and export.

**How it showed.** It was silent for two minutes, and then failed.

**Cause.** It asked every primary that the client library listed.

**Fix.** It goes on as soon as those that answer have every slot once, and both ends of any migration. It says what it waits for.

**Cost.** The source must allow `CLUSTER INFO` and `CLUSTER NODES`.

**Test.** `TestAnImportsVerdictIsTrue`, and `test/faults/import/dead_spare_node_stops_an_import.py`.
