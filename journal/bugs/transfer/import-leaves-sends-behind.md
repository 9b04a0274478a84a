# An import left a Homestead's sends behind

A model found it among the manual's warnings, which told the operator to wait for sends before a cut-over. If they did not, or the sends were stuck, the import copied each debit without its credit, and said that the cluster equals the source.

**Cause.** A send that waits is in no key.

**Fix.** Before it compares, the import asks every node of the source for its waiting sends. It waits two minutes for them, and then fails.

At first, an import that could not ask every node only said so, and went on. Now one that lacks the right or the way [is refused](import-from-homestead-forgets-once-ids.md). If some node is silent, it may be the one that relays the sends, so the import reads the outboxes themselves from any replica. That costs a reading of the whole source.

A relay that has just begun counts its sends only once it has scanned for them, so the import wants three looks in a row that find none. The reading for the `ONCE` ids has the last word, and fails the import if an outbox has a send.

**Tests.** `TestAnImportComparesOnlyOnceItsSourcesSendsHaveArrived` and `TestAnImportFromHomesteadTakesWaitingSendsAndOnceIDs`.
