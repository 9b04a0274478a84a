# An import missed that Redis 6 had shortened an expiry

**Found by** a model, testing the import's fixes.

**How it showed.** A key outlived its original by 4 s.

**Cause.** Redis 6 tells only the time that is left, so the comparison allowed 5 s. Once every change was compared before it was written, that also hid small changes.

**Fix.** It allows as long as its slowest reading took, and a quarter of a second.

**Cost.** A resumption may rewrite keys that an earlier run read slowly.

**Test.** `TestAnImportsVerdictIsTrue`, and `test/faults/import/redis_6_shortened_expiry_is_missed.py`.
