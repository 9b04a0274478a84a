# A large trim reached a feed as `set`

A model saw it, testing [the cure for long trims](../clients/bullmq-never-finishes-a-job.md). No release had it. After an `XTRIM` of over 10,000 entries, the feed gave the entries that were left as if they were new. A copy stays right, but a reader that acts on each added entry acts twice.

**Cause.** Such a trim stores the rest anew, and a replaced value is logged whole.

**Fix.** It first lists what it removes, as a smaller trim does. Only past 100,000 pages or 8 MiB of names does it give a `set`. v0.7.0 refused such a trim, or omitted its value.

**Test.** `TestALargeTrimReachesAFeedAsWhatItRemoved` in `internal/redis/command`.
