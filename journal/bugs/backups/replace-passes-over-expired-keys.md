# `--replace` passed over users whose keys had all expired

**Found by** a model, testing backups, with `test/faults/restore/replace_passes_over_expired_keys.py`.

**The problem.** A mistake that had overwritten short-lived keys stayed in place, and the restore reported success.

**The cause.** A user counted as having no chosen key if all had expired by the time of the restore.

**The fix.** It goes by the keys that they had at the moment. That also lifts a fence that a killed run has left, which needed a case of its own before.

**The cost.** `--partition` with `--replace` now deletes such a user's chosen keys, where it used to refuse.

**Test.** `TestARestoreLiftsAFenceAlthoughItsKeysHaveExpired`.
