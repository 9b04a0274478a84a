# `HS.ERASE` stored a name of any size for good

**Found by** a model, trying bad input. `HS.ERASE` with a name of 3 MiB replied 0, and left a tombstone of that size on every replica. No key can have such a name.

**Cause.** The limit on keys was checked as a key is stored, and an erasure stores none.

**Fix.** It gets the limit's error. A restore may still repeat such an erasure, since a backup of v0.7.0 may have one.

**Test.** `TestOnlyARestoreErasesANameThatNoKeyCanHave`.
