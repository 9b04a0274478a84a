# An import overwrote confirmed writes

**Found by** a model, testing import and export.

**How it showed.** Without `--replace`, it overwrote about a third of the names that an application in another region had just claimed with `SET NX`.

**Cause.** It asked with a local `EXISTS`, which may be 2 s old, and then always sent `RESTORE ... REPLACE`. A name that it had once claimed stayed its own for good.

**Fix.** Every write has a guard that the home tests, under a `ONCE` id. A first write requires the key to be missing. The state file has a digest of what was written, and a later write or deletion requires the key to be that still. For a collection of over 1 MiB the digest is checked by a strong read, and the home tests only its length and expiry. A key that is half written is known by its length.

**Cost.** A million small keys were copied at 13,600 a second instead of 19,000, and compared at 61,000 instead of 105,000, with 405 MB of memory instead of 207 (one run each, on three cores that also ran twelve nodes). Each write leaves a `ONCE` id for a day. A changed key is read before it is rewritten.

**Test.** `TestAnImportLeavesDistantUsersAlone`, `TestAnImportTouchesOnlyItsOwn`, and `test/faults/import/import_overwrites_a_new_key.py`.

**What did not work.** A `ONCE` id that a resumption could repeat does not say whose a key is: once the source's value has changed, the repeat gets only a mismatch. The first version also took whatever a half-written name held for its own.
