# An old backup brings back a user who was erased after its end

**Found by** a model, listing the manual's warnings. `restore/old_backup_revives_an_erased_user.py` shows it, and is expected to fail.

A restore leaves out every user whose erasure the backup has seen, or the cluster that it writes to. A new cluster has seen none, and a backup none after its last update.

**No program can cure that.** Take two runs. In one, a user is erased after the backup, and the cluster is then lost. In the other it is lost with no erasure. The backup and the new cluster have the same bytes in both, and in the second the user must be restored.

| Considered | Why not |
|---|---|
| Confirm an erasure only once the backup has it | A cluster does not know of the backups that were made by command, nor of copies of them. With `[backup]`, the gap is that of any write, a few seconds. |
| Have the restore ask the old cluster | It has neither that one's address nor its credentials, and the usual reason for it is that the cluster is gone. If it runs, `backup create` is that question. |
| Refuse a backup above some age | An erasure a second after its end is missed just the same. |
