# A restart dropped the changes that were kept for a stalled backup

**Found by** a model, testing the operator's tools, with `test/faults/restore/new_bucket_keys_leave_a_gap.py`.

**The problem.** The bucket's keys were revoked, and the nodes were restarted with new ones. No moment of the stall could be restored.

**The cause.** Holds are in memory, and a follower that fails renews none. So each node trimmed its log as it started.

**The fix.** A replica on a node with `[backup]` begins with a hold on all of its log, which the first real one replaces. Like any other, it lasts 12 hours, within `kept_log`.

**Test.** `TestASilentReaderGivesWayButNotTheBackupThatIsPresumed` and `TestRestartedNodesKeepTheirLogsForABackupThatSaysNothing`.
