# A node exited when it was short of files for a moment

**Found** by a model, testing limits on real processes.

**How it showed.** The limit on open files was lowered under a node with many idle clients. Before it had closed those, a checkpoint failed with `eventfd: too many open files`.

**Cause.** Opening a file waits for one to spare, but each new table also takes three eventfds, and that did not wait.

**Fix.** It waits in the same way, for up to ten seconds.

**Test.** `TestANewTableWaitsForTheFilesOfItsWriter`.
