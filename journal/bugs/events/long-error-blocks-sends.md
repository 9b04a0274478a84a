# A long error stopped all payments to a user

A model found it, testing sends and feeds, with `test/faults/events/long_error_blocks_later_sends.py`. Ann sent a script that failed with an error of 9 MB. Nothing from that shard reached her again.

**Cause.** The record of the failure had the whole error. It was too large to store, and was repeated for ever.

**Fix.** The record keeps the first KiB. One that [still cannot be stored](wrong-type-at-send-errors.md) no longer waits.

**Test.** `TestAFailureThatCannotBeStoredWholeHoldsNoSendUp` in `internal/redis/command`.
