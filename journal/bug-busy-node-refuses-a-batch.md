# A busy node refuses a batch that it should slow

**Open.** No answer is wrong, as the refused writes have not run.

**Found by** a model, testing clients on real processes. While other processes shared a node's processors, some of 40 batches had about 2,000 of their 2,500 writes refused as `overloaded`. So did 40 of redis-py's asyncio loaders with no other load, in two runs of three. It is older than the [spool](bug-slowed-batch-repeats-in-asyncio.md), and any client can meet it.

**Likely cause.** `readAhead` takes 256 KiB a turn, and `ragged` changes only when a read blocks. If the backlog takes over 500 ms to fill, `judge` takes the batch for live traffic before it sees a stream.

**No fix has been tried,** for lack of time. `judge` might hold off while the socket has input that the node has been too busy to read, but live traffic must still be shed.

**Test.** `clients/busy_node_refuses_a_batch.py` is expected to fail, as it does in most runs.
