# An import read the wrong database of a cluster

**Found by** a model, reading what the code assumes of other servers.

**How it showed.** `--db 1` of a Valkey 9 cluster copied nothing, and said that the two were equal.

**Cause.** The cluster client selected no database. The copy and the comparison shared that mistake.

**Fix.** Each node's connections select it. The verdict also needs the number of keys that were compared to agree with `INFO keyspace`.

**Cost.** Keys that expire are counted only on a primary that says it is not paused, as any other may count overdue keys that it does not show. The rest are always counted exactly.

**Test.** `TestAnImportsVerdictIsTrue`, and `test/faults/outside/import_ignores_db_of_a_cluster.py`.
