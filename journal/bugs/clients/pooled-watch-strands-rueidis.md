# A `WATCH` that was left in rueidis's pool had every other user's refused

**Found by** a model, testing clients.

**Cause.** rueidis gives a dedicated connection back without `UNWATCH`. The next user's `WATCH` in another partition got `CROSSSLOT`. Its caller then sent no `EXEC`, so nothing ended the old one.

**Fix.** Once a `WATCH` has been refused for that reason, a further one in another partition replaces it. The next `EXEC` is still refused, and ends it all.

**Why two requests still fail.** A program that watches two users' keys sends the same bytes. It must be told, and its transaction must not run with half its `WATCH`.

**What failed.** At first a further failure hid that a `WATCH` had been replaced, and the next one began afresh. A model showed that with `clients/failed_watches_drop_a_good_one.py`.

**Tests.** `TestAWatchThatWasLeftInAPoolStrandsNobody` and `TestFailedWatchesDropNoEarlierOne`.
