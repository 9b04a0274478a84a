# Bug: an import missed the failover of a primary that crashed

**Found by** a model, testing [the fix for a promoted replica](import-misses-a-sentinel-failover.md).

**How it showed.** An import followed a primary with 100 orders. That was killed, and Sentinel promoted its replica, which took 50 more. The cut-over was asked for, and the old primary restarted with its data. The import exited with 0, and 100 orders. With a pause in place of the kill, it waits rightly.

**Cause.** `requireUnpromoted` compared the replica's `master_replid2` with the source's present `master_replid`, which a restart changes.

**Fix.** A lost replica now passes only if it shows the primary's present history, or is still a replica whose link is down. So any that says that it is a primary stops the import, whatever its history. One that refuses connections passes only while the primary is the process that listed it: after a restart, the replica may have been promoted and died since. One that answers with an error no longer passes.

**A cure that was not taken.** Comparing `master_replid2` with the history under which the replica was seen misses one that was promoted and then restarted on an append-only file, as that has no earlier id.

**Cost.** If a primary restarts while one of its replicas is down, the import needs that replica back, or `--accept-lost-replicas`.

**Tests.** `TestAnImportCutsOverOnlyFromThePrimary`, and `import/import_misses_the_failover_of_a_crashed_primary.py`.
