# An import left a Homestead's sends behind

A model found it among the manual's warnings, which told the operator to wait for sends before a cut-over. If they did not, or the sends were stuck, the import copied each debit without its credit, and said that the cluster equals the source.

**Cause.** A send that waits is in no key.

**Fix.** Before it compares, the import asks every node of the source for its waiting sends. It waits two minutes for them, and then fails.

**What is left.** Without the `admin` right, or a way to every node, it can only say that it could not ask. Refusing would stop imports that work today. A relay that has just begun counts its sends only once it has scanned for them, so the import wants three looks in a row that find none.

**Test.** `TestAnImportComparesOnlyOnceItsSourcesSendsHaveArrived` in `internal/transfer/ingest`.
