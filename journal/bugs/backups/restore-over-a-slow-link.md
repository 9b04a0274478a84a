# Over a slow link, a restore deleted a user and could not write them

**Found by** a model, testing the operator's tools, with `test/faults/restore/slow_link_restore_deletes_a_user.py`.

**The problem and its cause.** A large user's keys were deleted, and then sent in pieces of 1.5 MiB. A link of 1 MB/s refuses those, however often they are repeated.

**The fix.** Pieces have 96 KiB, as in a whole restore, and eight go at once. So has each step that deletes behind a fence. A user who fits in one large write is restored in steps if that has not been taken in ten seconds.

**Test.** `TestUsersAreRestoredOverASlowLink`.
