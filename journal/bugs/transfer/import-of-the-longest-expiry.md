# An import dropped keys with Redis 6's longest expiry

**Found by** a model, testing import and export.

**How it showed.** None of 100 such keys was copied, and it exited with 0.

**Cause.** Redis 6 tells only the time that is left. Adding the present overflowed, and the key passed for expired.

**Fix.** The sum saturates, and no key that a server returns is taken for expired.

**Cost.** None.

**Test.** `TestAnImportsVerdictIsTrue`, and `test/faults/import/longest_expiry_of_redis_6_drops_keys.py`.
