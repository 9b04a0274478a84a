# A value that was sent outlasted its receiver's erasure

**Found by** a model, testing the store, with `test/faults/storage/sent_value_outlasts_its_receivers_erasure.py`.

**The problem.** The sender's shard still had the value in its tables when `homestead_purges_due` was zero.

**The cause.** A send is stored in its sender's outbox until it is settled. An erasure made a purge due only in its own shard.

**The fix.** A receiver lists the other shards that have sent to it. Its erasure sends each of them a tombstone, for a partition that has nothing else. That is an ordinary send, so it outlives any fault, and v0.7.0 can run it. It also reaches the logs of nodes that lack the receiver's shard.

A send is settled a second or so after it has run, and so perhaps after that purge. So deleting a send that is older than the last erasure makes another purge due. A replica that has restarted, or was rebuilt, reads that date from its tombstones, in the first checkpoint that deletes a send.

Telling every shard would need no list, but would take a thousand sends for each erasure. With the list there is at most one for each send that was received.

**The cost.** One more read for each delivery, and more shards to purge. Sends that v0.7.0 delivered are in no list, so each shard that has had a send is purged once after `finish-upgrade`.

**Tests.** `TestErasingAReceiverHasItsSendersShardPurge`, `TestASendThatIsSettledAfterAPurgeAndARestartCallsForAnother` and `TestAShardThatSentBeforeAnUpgradeIsPurgedAfterIt`.
