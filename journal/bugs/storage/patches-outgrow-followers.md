# Small changes to one key took gigabytes on every follower

**Found** by a model, testing the store on real processes.

**How it showed.** `HINCRBY` on one hash of 7 KB took each follower past 1,000 MiB in ten seconds, with `memory = "128MiB"`.

**Cause.** Settling a patch appends the whole value to the memtable. Only a leader counted that toward a checkpoint, by an estimate. But a follower settles too, once its slot is large, and whenever it is read.

**Fix.** What is appended is counted where that happens, in every role, and the estimate is gone.

**Cost.** Under such writes a follower now saves as often as its leader.

**Test.** `TestWhatPatchesComeToCountsTowardACheckpoint`.
