# After a replica had moved, status called a sound backup failing

**Found by** a model, testing backups.

**The problem.** Once a drain had moved the replica that followed a shard, status exited with 1 for good.

**The cause.** The follower's last error stayed, as only a working replica cleared it.

**The fix.** A replica that cannot be read has no part in the backup, and so no trouble with it. A backup that nobody carries on still shows by its age.

**Tests.** `TestAReplicaThatHasLeftHasNoTrouble` and `restore/moved_replica_fails_the_backups_status.py`.
