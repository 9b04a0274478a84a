# A failed read let a sweep delete objects that others need

**Found by** a model, reading the code of the bucket for history. Neither case was shown on real processes.

**How it showed.** In a test, a folder with stubs lay two levels down in the store, and its `stat` failed with an I/O error. The sweep deleted all 14 objects that those stubs named, and reported success. Likewise a node that could not read `bucket-claim` had no stamps, as a new folder has none. So a clone would take over its stopped original's [claim](cloned-machines-deleted-the-real-history.md).

**Cause.** Both took a failed read for a file that does not exist.

**Fix.** The sweep passes over only what has gone, and fails on any other error. A folder whose stamps cannot be read knows no claim, and takes over none.

**Cost.** Nothing is deleted while that `stat` fails. A node that cannot read `bucket-claim` after a reboot lists its own last claim in `given-up-objects`, for its operator to delete.

**Tests.** `TestASweepDeletesNothingWhileItCannotLookIntoAFolder` and `TestAFolderWhoseStampsCannotBeReadDoesNotPassForANewOne` fail without the fix.

## The owner

Another model then showed the same mistake on real processes. The nodes of a hand-made copy restarted, their read of `bucket-owner` failed, and they deleted 15 of the original's 20 objects. No owner is what a folder has that was never copied. A node now draws a new one if that file is unreadable or cut short, as it does on a copy. `TestAFolderWhoseOwnerCannotBeReadDoesNotPassForTheOriginal` and `storage/unreadable_owner_lets_a_copy_delete_history.py` show it.
