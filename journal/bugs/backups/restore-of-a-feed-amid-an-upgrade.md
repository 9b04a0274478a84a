# A backup with a feed could not be restored into v0.7.0

**Found by** a model, testing backups.

**The problem.** The restore wrote most users, and then failed for good.

**The cause.** It had come to store a note for each dropped feed, whatever the cluster's format. v0.7.0 calls that malformed.

**The fix.** At first the note was left out before format 7. Now such a cluster [takes no whole restore](restore-amid-an-upgrade.md).

**Tests.** `TestARestoreThatCannotKeepClientsAwayIsRefused` and `restore/restore_of_a_feed_fails_amid_an_upgrade.py`.
