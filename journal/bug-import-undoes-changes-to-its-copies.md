# An import can undo two kinds of change to its own copies

**Found by** a model, while fixing [the import's overwrites](bug-import-overwrites-a-new-key.md). It is open.

**How it shows.** If another client deletes an imported key before the verdict, the import copies it again. And if one changes a collection of over 1 MiB without changing its length, just as the import rewrites it, the change is lost.

**Cause.** A missing key may have expired, so the import takes its name for free. The home can test only the length and expiry of a large collection in one write.

**A cure** needs a version of each key that a guard can name, and that outlives a deletion. That was not tried.

**Test.** `TestKnownBugsOfImports`, which is expected to fail.
