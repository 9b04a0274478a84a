# Interrupted exports kept backups out for an hour

**Found by** a model, testing the operator's tools, with `test/faults/restore/stopped_exports_block_backups.py`.

**The problem and its cause.** Each export left a hold that nothing could resume, and a shard has room for 32.

**The fix.** An export ends its hold on every exit, and that lasts only a minute. When there is no room, the hold that has been silent longest gives way, unless it is that of `[backup]`.

**Test.** `TestASilentReaderGivesWayButNotTheBackupThatIsPresumed`.
