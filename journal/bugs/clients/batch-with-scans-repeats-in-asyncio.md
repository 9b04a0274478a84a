# A batch with SCANs in it ran several times in redis-py's asyncio client

**Found by** a model, testing the [spool](slowed-batch-repeats-in-asyncio.md) on real processes, with no fault. With `socket_timeout=5`, a batch of 48 MB with a `SCAN` after every 20th write paid one credit four times. It passes without the `SCAN`s, and on Valkey.

Another model had the same from three slow exports, which filled the node's buffers and left the batch in the line for the budget.

**Cause.** Only a connection that read ahead spooled anything. One that awaited a `SCAN`, a large read, the size of its replies, its own share or the budget did not. Its sender was held up, timed out and sent everything again.

**Fix.** Every wait spools (`standBy`). The spool needs no full backlog before it, as it is only a larger socket buffer. A client that is still sending to it is not timed for leaving its replies unread.

**Turned down.** Reading ahead in those waits. That judges whether to shed load, and takes the memory that two of them are waiting for.

**Cost.** A batch of a few hundred kilobytes with a `SCAN` in it now takes one of the 64 spools for a moment. A redis-py that never reads can fill the disk's share before it is closed.

**Tests.** `TestNoWaitHoldsRedisPyUpInSending`, `clients/batch_with_scans_repeats_in_asyncio.py` and `clients/full_buffers_repeat_a_redis_py_batch.py`.
