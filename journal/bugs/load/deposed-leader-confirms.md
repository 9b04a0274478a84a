# A deposed leader confirmed a write that its successor did not show

**Found by** a model, testing replication on real processes: a slow home, a paused leader, and a successor that stops hearing other regions. `SET` got `OK`, and the next `GET` on that connection gave the old value.

**Cause.** A new leader is fresh once it has all that the owner had committed as it began. Since early shipping, its predecessor may hold an entry that the owner commits later. That one woke, read in a beacon that the entry was final, applied it and confirmed it.

**Fix.** One rule, in `lane/finality.go`: a replica takes an entry to be final only under a lease, as its cell commits the owner's own batch, or from its cell's log. All that a replica does after it has stopped leading then rests on that, or on nothing:

| It | Rests on |
|---|---|
| Confirms a write, or passes on a home's answer, once it has applied so far | The rule. Its successor can apply as much, as [an entry proves its handoff final](../replication/entry-outlives-its-handoff.md). |
| Serves a read, raises a floor, grants a lease, promises or reports | A lease, so it does none of these |
| Hands a call back | No home has seen it, or the lane shows that none will run it. Its view is withdrawn first, so no read passes the call. |
| Acknowledges, ships and answers fetches | Facts that hold whoever states them. An early entry is fenced by its term. |

**Cost.** A leader whose lease has lapsed for a moment learns of finality up to a beacon later.

**Test.** `TestALeaderWithoutALeaseTakesNobodysWordOnWhatIsFinal`.
