# `init` replaced every copy of the backup's key

**Found by** a model, following the manual, with `test/faults/user/init_replaces_a_missing_backup_key.py`.

**The problem and its cause.** An operator moved `backup.key` to a safe place. `init` drew a key whenever that file was missing, and wrote it over every node's copy.

**The fix.** It refuses if a member's folder has a key while that file is missing, or has another key for the same URL. It says when it draws one. The same mistake made a new cluster over the members' folders if all the files beside them had gone, and that is refused too.

**Test.** `TestInitReplacesNoSecretThatAMemberHas`.
