# Clients could read a user who was half restored

**Found by** a model, testing backups, with `test/faults/restore/once_ids_split_a_small_restore.py`. The manual admitted the same of large users.

**The problem.** A seller with two keys and 30,000 `ONCE` ids had one key restored. Strong reads found no such key meanwhile.

**The cause.** A user who did not fit in one write was deleted first, and then written in steps. The ids counted toward that size.

**The fix.** The ids go first, in writes of their own. A user whose keys still need several writes is fenced, in a whole restore too. The home refuses every call but the restore's and an erasure, and other regions leave reads to the home. Each step names the fence, so two restores cannot mix. One that takes over drops the members that the last left without a key.

The fence is in the partition's header, which every read has in hand. A record of its own would have cost cold users a disk read. Placeholders in the keys themselves would have had to be understood by every command, scan and feed. Storing members before their records, without a fence, covers large collections but not many keys.

At first a rerun passed over a user whose keys had expired meanwhile, so nothing lifted that fence. Another model found that, with `fence_outlasts_its_keys.py`.

**The cost.** A restore that is killed leaves its user refusing calls until it is run again. A program looks its header up once more. Until an upgrade is finished there are no fences, so [such a user is left alone](restore-amid-an-upgrade.md). [`SCAN` and status](a-fence-is-unseen.md) needed more.

**Tests.** `TestNobodyReadsAUserWhoIsHalfRestored`, `TestARestoreLiftsAFenceAlthoughItsKeysHaveExpired` and `TestAFenceAdmitsOnlyItsRestoreAndAnErasure`.
