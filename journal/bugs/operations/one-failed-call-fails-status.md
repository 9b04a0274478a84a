# One failed call made status call a backup failing

**Found by** a model, testing backups.

**The problem.** With 2% of a bucket's calls refused, status exited with 1 in 53 of 60 looks, for a backup that was under ten seconds old.

**The cause.** Any node's last failure counted, for the ten seconds until it tried again, though another had gone on.

**The fix.** A failure counts once the backup is 15 s behind, or the node has kept failing for 40 s. Damage, a failed copy and a folder that is not shared still count at once.

**The cost.** A bucket's outage shows in status after 15 s, and in `homestead_backup_failing` after 40 s.

**Tests.** `TestOneFailedAttemptFailsOnlyABackupThatIsBehind`, `TestAFailureIsLastingOnlyOnceItHasBeenRepeated` and `restore/one_failed_call_fails_status.py`.
