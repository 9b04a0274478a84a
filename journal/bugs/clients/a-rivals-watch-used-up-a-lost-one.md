# Another client's `WATCH` used up a lost one

**Found by** a model, testing [the fix for a second `WATCH`](a-second-watch-hid-a-lost-one.md). A transaction that came over 15 s after a crash ran without its `WATCH`.

**Cause.** A lost `WATCH` waits for one transaction to refuse. Since that fix, a watched one with another first key counted as that one.

**Fix.** It waits for one of each kind.

**Cost.** One more refusal at most.

**Later.** After 15 s, another caller's transaction of the same kind could still have taken that place, as a model showed with `clients/further_watch_hides_a_lost_one.py`. Now a connection that was opened within 15 s of the loss has its first transaction refused in any case. A `WATCH` also counts as begun again only if it has all the same keys. The test is `TestNobodyUsesUpALostWatchBeforeItsClientsNextConnection`.

**Left.** The same for a client that took over 15 s to connect, or whose callers share the new connection.

**Tests.** `TestAnotherWatchDoesNotUseUpALostOne` and `clients/rivals_watch_uses_up_a_lost_one.py`.
