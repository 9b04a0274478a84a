# A transaction committed after its `WATCH` had given an error

**Found by** a model, comparing requests with Valkey 9.1. `MULTI`, `WATCH key`, `SET key`, `EXEC` ran unguarded, over another client's write.

**Cause.** `WATCH` inside `MULTI` returned its error without spoiling the transaction. A `WATCH` with no key failed before it reached the code that blocks the next `EXEC`.

**Fix.** Both now make `EXEC` fail. Sending 46 such mistakes and writes that change nothing to both servers left three more differences, all mended: the words of the two errors for nesting, `EXEC x`, which ends the transaction, and an `LTRIM` that removes nothing, which no longer trips a `WATCH`. Valkey does run an `EXEC` behind a `WATCH` with no key; we keep our stricter promise.

**Tests.** `TestATransactionDoesNotOutliveAMistakeInIt` and `TestTrimmingNothingLeavesAWatchAlone`. A transcript had demanded the old behaviour.
