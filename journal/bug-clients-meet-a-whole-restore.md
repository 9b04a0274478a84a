# Clients that come before a whole restore has ended

**Found by** a model, listing the manual's warnings. **Partly open.**

## Their writes were overwritten

A restore checked only at its start that the cluster was empty. It then put the backup's values over a client's confirmed write, and reported success.

**Fix.** A user who fits in one write is loaded with the step `fill`, which fails if a key exists with another record. A repeat finds the same record, and passes. A larger user must have no keys as their fence goes up, and no client can write after that. The restore stops and names the user, with nothing of theirs changed.

Skipping the key and going on was rejected. A run that was killed afterwards would leave no trace of a user who is incomplete.

**Cost.** If a second run is started on the same shards, the first may take its keys for a client's, and stop. The same command goes on.

**Test.** `TestAWholeRestoreOverwritesNoEarlyClientsWrite`.

## Left

- A run that resumes a shard cannot tell a large user's keys from those that an earlier run wrote, and overwrites them. Nor does it see a change that leaves a collection's record as it was, or a deletion.
- A key that is yet to be restored reads as absent, as it does during an import. The same test has that as a known bug.

The cure for both is for every process to refuse clients while the restore's note exists. That was not tried. The note is in one shard, so a process that starts would have to read it before it served any other. That would make all shards of every cluster depend on that one. A mark in each shard's own log would not.
