# A collection that lacked members broke the protocol

**Found by** a model, testing the store on real processes. A folder with one flipped bit was [set aside](../storage/damage-cut-short-what-was-set-aside.md), and read by the manual's steps. `HGETALL` announced 4,000 elements and sent 3,956, so a client hung, or took its next replies for fields. `HKEYS`, `HVALS`, `SMEMBERS` and `SPOP` did the same.

**Cause.** The copy leaves out the members in a damaged block, and keeps the record that counts them. Replies begin with that count, and nothing compared it with what a scan then found. So `SUNION` and the like were silently short too.

**Fix.** A pass over a whole hash or set that finds another number than its record's fails with `ERR stored value is damaged`, as a list or sorted set already did for a missing page. So does a random pick that finds no member, which gave an empty string.

**Cost.** None for sound data. `HSCAN` and `SSCAN` still give what is left, and a lookup of a lost member finds it absent, like one of a lost key.

**Rejected.** Counting again as the copy is made. The collection would pass for whole.

**Tests.** `TestACollectionThatLacksMembersReadsAsDamaged` and `storage/rescued_hash_breaks_the_protocol.py`.
