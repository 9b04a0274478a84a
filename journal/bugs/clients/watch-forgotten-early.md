# A `WATCH` of a missing key failed sooner than the manual says

**Found by** a model, testing [the fix for such watches](watch-of-missing-key.md) on real processes. No release had it.

**It showed** as a null from `EXEC` under a watch of 0.6 s, after 17,000 removals of other users' keys. The home is to remember a minute or 32,768.

**Cause.** A removal was counted twice, for its key and for its partition. And an age that began because the last was full could be ended by the clock a moment later.

**Fix.** A removal counts once, and every age gets its own minute.

**Cost.** A sequencer's record of removals may be twice as large, at some megabytes.

**Test.** `TestTheLastMinuteOrSoManyRemovalsAreRemembered`.
