# A busy node refused a batch that it should have slowed

No answer was wrong, as the refused writes had not run.

**Found by** a model, testing clients on real processes. While other processes shared a node's processors, some of 40 batches had about 2,000 of their 2,500 writes refused as `overloaded`. So did 40 of redis-py's asyncio loaders with no other load, in two runs of three. It is older than the [spool](slowed-batch-repeats-in-asyncio.md), and any client can meet it.

**Cause.** `readAhead` takes 256 KiB a turn, and `ragged` changes only when a read blocks. If the backlog takes over 500 ms to fill, `judge` takes the batch for live traffic before it sees a stream.

**Fix.** A turn that ends with input left unread counts as a ragged arrival, since it says nothing about when the rest was sent. And redis-py is [never taken for live traffic](batch-over-a-slow-link.md).

**Cost.** Live traffic that brings over 256 KiB in most turns is slowed, and not refused.

**Tests.** `TestABatchIsNoFloodForEndingWhereRequestsDo` and `clients/busy_node_refuses_a_batch.py`, also with `--renamed`.
