# A proxy's 404 counted as a missing object

**Found by** a model, reading the code of buckets.

**The problem.** While a proxy in front of S3 had no route, a sound backup or a file of history counted as damaged.

**The cause.** The library turns any 404 that it cannot parse into `NoSuchKey`.

**The fix.** A 404 without S3's own error is a failed call, which is tried again.

**The cost.** None.

**Test.** `TestOnlyAnS3ServersOwn404IsAMissingObject`.
