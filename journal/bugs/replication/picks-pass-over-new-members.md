# A random pick passed over new members

**Found** by a model, reviewing the store.

**How it showed.** For a round trip after `SADD`, `SPOP` at the home of a large set never took the new member.

**Cause.** `Tx.Sample` drew from the slot's index, which has only what is applied.

**Fix.** It draws from the pending writes too. One of those counts only if it is the newest of a name that the index lacks, so each member has one chance.

**Cost.** With many pending writes more draws miss, and a pick more often falls back on a scan.

**Test.** `TestASampleDrawsMembersThatAreOnlyPending`.
