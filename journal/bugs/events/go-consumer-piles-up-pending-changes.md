# After many lost replies, Go's `Consume` failed for good

**Found by** a model, testing the Go client. Connections broke amid replies for 20 s. Every later `Consume` of the group then ended with `reply exceeds the limit of 64 MiB`.

**Cause.** The client repeated `XREADGROUP ... >` after each failure, and each attempt made another MiB pending. The read of the pending entries had no bound on its size.

**Fix.** After a failed attempt the client reads its pending entries, as the manual tells everyone to. The server now also bounds that reply, which frees the groups that were stuck already. Neither has a cost.

**Tests.** `TestLostRepliesMakeNoMoreChangesPending` and `clients/go_consumer_is_stuck_after_lost_replies.py`.
