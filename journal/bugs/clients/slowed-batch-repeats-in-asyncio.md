# A slowed batch ran several times in redis-py's asyncio client

**Found by** a model, testing clients on real processes, with no fault. With `socket_timeout=5`, a load of 240 MB gave one user 2,142 orders for 600. Valkey passed.

**Cause.** That client gives the sending of a whole pipeline one timeout, and then sends it again. A node slowed a batch by not reading it. Valkey takes it in faster than that.

**Fix.** What redis-py sends beyond a full backlog leaves the socket as it comes, and waits in a file that has no name (`spool.go`). The sending then takes as long as the link does, and each reply has a timeout of its own. The spool lies under the connection's one `read`, so to the rules on overload, pauses and stops it is a larger socket buffer. It is dropped if the connection is reset.

**Turned down.**

| Idea | Why not |
|---|---|
| [go-redis's cutoff](long-pipeline-runs-again.md) | redis-py has no timeout by default, and shows none, so every patient loader would fail |
| Reading ahead into memory | This batch alone needs more than a small node has for all its clients |
| Knowing a resend by its first bytes | The first connection is still being flushed, so it looks like two workers with equal batches |
| A spool for every client | An endless pipe has to be slowed |

**Cost.** A large batch is written to the disk once more, unless it is done before the system writes it back. Each spool has 512 KiB of memory outside the budget. A gateway now uses a temporary folder.

**Without a file.** The sender was still held up past the spool's [limits](../../../docs/reference/limits.md#overload), and on a disk that is nearly full or [frozen](frozen-disk-hangs-a-batch.md). With under 1 GiB to spare, one user got 200 repeats. Now it is held up for a second in each batch, and then read whatever the connection waits for. Up to 8 MiB stay in memory, on the budget. Beyond that the input is [only counted](unreadable-batch-repeats.md), and all that has not started is refused. The second and the 8 MiB are there so that a batch which is quick, or which the sockets would have held, loses nothing.

That costs availability. On such a node a large batch from any redis-py gets `TRYAGAIN:` for most of its requests, 56,780 of 60,000 in the script, though its client may have no timeout and would have been served whole. Nothing tells the two apart.

**Left.** A disk that takes each megabyte within half a second, but the whole batch in more than the timeout, still holds the sender up. A limit on the total would refuse large batches on sound disks. A client that withholds its name is held up too. And the one second can be too much for a batch that takes nearly its timeout to send anyway: on a busy machine, whose client needed 2.5 s for the script's batch even with a file, a timeout of 3 s still repeated it in two runs of five.

**Tests.** `TestRedisPyIsNotHeldUpInSendingABatch`, `TestABatchThatTheDiskCannotTakeIsSlowed`, `TestTheSpoolOfAResetConnectionIsDropped`, `TestRedisPyIsNotHeldUpByAFullDisk`, `TestWithoutTheDiskABatchIsRefusedOnlyIfItIsBothLargeAndSlow`, `clients/slowed_batch_repeats_in_asyncio.py` and `clients/full_disk_repeats_an_asyncio_batch.py`. The test of the full disk had asked for the whole batch to run, which takes room that the node lacks, and had sent inline commands, which redis-py never does. It now checks that just the confirmed requests ran. `TestRedisPyIsNotHeldUpByASlowDisk` is expected to fail.

## What the refusal costs

A model that tested it sent 3 MB from each of 150 synchronous loaders at once, to a sound node. 23% of their requests were refused, and none had been before. Only 64 connections have a file, and the others find the buffers full. Nothing ran twice.

That is open, and `clients/many_small_loaders_are_refused.py` shows it. The refusal stays: the node cannot tell these loaders from asyncio ones with a timeout, which would send it all again if they were held up. More files were not tried.

**Since replaced.** The mechanism above and its Go tests are gone: see [the two rules](../../decisions/no-cause-to-resend.md) that took their place.
