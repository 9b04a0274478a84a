# A new sorted set took fewer members than stated

**Found by** a model, testing the limits.

**How it showed.** One `ZADD` of 16,000 members of 64 bytes passed the limit on work. The manual says that it fits.

**Cause.** `ZADD` looked each member up twice, and so spent 96,000 of its 100,000 steps before it wrote any page of the tree. Only short members needed few enough pages. The report blamed the size of the leaves.

**Fix.** A member that is known to be absent is not looked up again.

**Tests.** `TestANewSortedSetTakes16000LongMembers` and `guards/sorted_set_limit_is_lower.py`.
