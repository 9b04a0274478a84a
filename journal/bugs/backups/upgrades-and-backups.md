# An upgrade from v0.3.0 ate a backup, or deleted the store

**Found** by a model, testing upgrades on real processes.

**How it showed.** With a backup named `store.old`, each node moved half of its store into that and exited. After a rollback by backup, a second upgrade deleted the store unconverted, in favour of what the first had left. `--check` passed both times.

**Cause.** Any `store.old` was taken for a conversion that v0.4.0 had begun, and any converted shard for the conversion of the old data beside it.

**Fix.** `findLegacy` decides from the folder, and changes nothing, so `--check` asks it too. `store.old` counts only if `store` has no old data of its own, and lacks a shard that `store.old` has. Old data that has not been moved aside, beside anything that a conversion makes, is refused with the names of what to move out.

**Cost.** If v0.4.0 was stopped between converting its last shard and deleting `store.old`, that folder now stays.

**Tests.** `TestABackupBesideTheStoreIsLeftAlone`, `TestABackupThatWasCopiedOverAnUpgradeIsRefused`.

**What failed.** Converting again without asking: the node cannot know that the first upgrade never served, and its data may be the newer.
