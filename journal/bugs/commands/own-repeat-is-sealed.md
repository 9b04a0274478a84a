# A user's own repeat was refused once they had patterns

A model found it, trying to break [the sealing of stored replies](../security/limited-user-reaches-further.md), with `test/faults/access/own_repeat_is_sealed_after_new_patterns.py`. No release had it. A debit ended in doubt, and its user was then given their first patterns. The repeat got `STORED NOPERM`, so the Go client called a debit failed that had succeeded.

**Causes.** Only a user with patterns sealed a reply by name. And the refusal was marked as the id's outcome.

**Fix.** From format 7, every script under a `ONCE` id carries its user's name, which costs a few bytes. So does the pattern of an `HS.SCAN`, which the first fix missed. The refusal is no longer marked, so for another user the write stays in doubt.

**Test.** `TestASealedReplyStaysItsUsersWhenTheyGetPatterns` in `internal/redis/server`.
