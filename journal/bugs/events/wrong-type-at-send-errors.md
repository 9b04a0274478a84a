# A string in place of a user's send errors stopped payments to them

A model found it, testing rights and scripts, with `test/faults/access/wrong_type_at_send_errors_blocks_sends.py`. After `SET homestead:send-errors:{ann}`, one failed send of Ann's stopped all later sends to her from that shard.

**Cause.** The record of the failure waited, on purpose, for somebody to delete the key.

**Fix.** It goes to a spare stream, which the cluster's stream names. If that is spoiled too, the cluster's stream lists the failure with that error. Refusing such writes would not help where the key exists already.

The cluster's own stream still makes its entries wait. Nothing else is behind those, and status names the key.

**Test.** `TestAFailureThatCannotBeStoredWholeHoldsNoSendUp` in `internal/redis/command`.
