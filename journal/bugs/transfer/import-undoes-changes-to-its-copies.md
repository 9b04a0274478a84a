# An import undid two kinds of change to its own copies

**Found by** a model, while fixing [the import's overwrites](import-overwrites-a-new-key.md).

**How it showed.** If another client deleted or erased an imported key before the verdict, the import copied it again. And if one changed a collection of over 1 MiB without changing its length, just as the import rewrote it, the change was lost.

**Cause.** A missing key may have expired, so the import took its name for free. The home could test only the length and expiry of a large collection in one write.

**Fix.** The state has each copy's expiry. One that is missing before then is listed, like one that was changed. If a run was killed amid a key's first write, the next asks by the `ONCE` id whether that ran.

A guard now names the key's version, which `HS.VERSION` gives and every write changes. Each piece of a large key returns the version for the next. In the state, a half-written key is known by a sum of its members' hashes, and no longer by their number.

**Cost.** The state has 16 more bytes for each key. Until `finish-upgrade` there are no versions, and the guard is as before. A copy that is deleted, and would have expired before the import next looks, is copied again if the source has renewed it. The cluster is then just as if nobody had deleted it.

**Test.** `TestAnImportUndoesNoChangeToItsCopies`.
