# An import needed rights that the manual did not list

**Found by** a model, testing imports, with `test/faults/import/import_needs_unlisted_rights.py`.

**The problem.** A source's user without `CLIENT SETNAME` was refused, and one without `PING` could never cut over.

**The cause.** Every connection was named, and a refused `PING` counted as lost notices.

**The fix.** Only connections to a Homestead are named. `NOPERM` serves as well as `PONG`, as it comes in the same place.

**The cost.** None.

**Test.** `TestAnImportKnowsItsSource`.
