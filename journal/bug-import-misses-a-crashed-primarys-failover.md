# Bug: an import misses the failover of a primary that crashed

Open. **Found by** a model, testing [the fix for a promoted replica](bug-import-misses-a-sentinel-failover.md).

**How it showed.** An import followed a primary with 100 orders. That was killed, and Sentinel promoted its replica, which took 50 more. The cut-over was asked for, and the old primary restarted with its data. The import exited with 0, and 100 orders. With a pause in place of the kill, it waits rightly.

**Cause.** `requireUnpromoted` compares the replica's `master_replid2` with the source's present `master_replid`, which a restart changes.

**A cure to try.** Keep, for each replica, the history under which it was seen, and compare with that too. No fix has been tried, and there is no test yet.
