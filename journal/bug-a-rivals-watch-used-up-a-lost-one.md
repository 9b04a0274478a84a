# Another client's `WATCH` used up a lost one

**Found by** a model, testing [the fix for a second `WATCH`](bug-a-second-watch-hid-a-lost-one.md). A transaction that came over 15 s after a crash ran without its `WATCH`.

**Cause.** A lost `WATCH` waits for one transaction to refuse. Since that fix, a watched one with another first key counted as that one.

**Fix.** It waits for one of each kind.

**Cost.** One more refusal at most.

**Left.** After 15 s, another caller's transaction of the same kind can still have taken that place.

**Tests.** `TestAnotherWatchDoesNotUseUpALostOne` and `clients/rivals_watch_uses_up_a_lost_one.py`.
