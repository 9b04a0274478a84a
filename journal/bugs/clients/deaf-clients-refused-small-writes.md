# Clients that did not read had other users' small writes refused

**Found by** a model, testing on real processes. No release had it.

**It showed** when three clients of a shard's leader spent its budget. Another region's `EXPIRE`, `APPEND` and `RENAME` of a value of 400 kB all got `TRYAGAIN:`.

**Cause.** Such a write leaves a large draft, and none was kept while the budget was spent, even if it could have been committed at once.

**Fix.** A sequencer always has room for one large draft.

**Cost.** Each sequencer may hold one draft beyond the budget.

**Test.** `TestOneDraftIsKeptThoughOthersHaveSpentTheBudget`.
