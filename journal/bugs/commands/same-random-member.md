# `SRANDMEMBER` gave the same member every time

**Found by** a model, testing the store on real processes. Of twelve draws from 1,000 members, eleven were the same.

**Cause.** A local read's seed was its partition's hash plus a counter in a pooled scratch. The counter began again whenever the collector emptied the pool, and on every node alike.

**Fix.** The seed also has the time, as that of a plain read does.

**Test.** `TestLocalReadsDrawAnewAfterTheirScratchIsCollected`.
