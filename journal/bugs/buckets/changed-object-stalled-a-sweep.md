# One flipped bit in an encrypted object stalled every sweep of it

**Found by** a model, testing [the encryption of history](history-in-the-clear.md), which caused it.

**How it showed.** A leader's disk was lost, and each follower had a flipped bit in one object. The rebuild had not ended after 150 s and 10,400 requests to the bucket. `HS.ADMIN DIGEST` timed out, and did not notice the damage.

**Cause.** A range with one bad record gave no bytes at all. The sweep then read just its next entry, and asked for a whole megabyte again. So it crept up to the damage, with a failed request for each step.

**Fix.** A read returns what comes before the bad record, as one from a disk does. The same rebuild takes 6 s and 153 requests, and the digest names the damage after 7.

**Tests.** `TestASweepReachesAChangedByteOfAnObjectInFewRequests` and `storage/flipped_bit_in_an_object_stalls_a_rebuild.py`.
