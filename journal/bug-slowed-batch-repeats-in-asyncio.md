# A slowed batch ran several times in redis-py's asyncio client

**Found by** a model, testing clients on real processes, with no fault. With `socket_timeout=5`, a load of 240 MB gave one user 2,142 orders for 600. Valkey passed.

**Cause.** That client gives the sending of a whole pipeline one timeout, and then sends it again. A node slowed a batch by not reading it. Valkey takes it in faster than that.

**Fix.** What redis-py sends beyond a full backlog leaves the socket as it comes, and waits in a file that has no name (`spool.go`). The sending then takes as long as the link does, and each reply has a timeout of its own. The spool lies under the connection's one `read`, so to the rules on overload, pauses and stops it is a larger socket buffer. It is dropped if the connection is reset.

**Turned down.**

| Idea | Why not |
|---|---|
| [go-redis's cutoff](bug-long-pipeline-runs-again.md) | redis-py has no timeout by default, and shows none, so every patient loader would fail |
| Reading ahead into memory | This batch alone needs more than a small node has for all its clients |
| Knowing a resend by its first bytes | The first connection is still being flushed, so it looks like two workers with equal batches |
| A spool for every client | An endless pipe has to be slowed |

**Cost.** A large batch is written to the disk once more, unless it is done before the system writes it back. Each spool has 512 KiB of memory outside the budget. A gateway now uses a temporary folder.

**Left.** The sender is still held up past the spool's [limits](../docs/limits.md#overload), on a disk that is nearly full or [frozen](bug-frozen-disk-hangs-a-batch.md), or if it withholds its name.

**Tests.** `TestRedisPyIsNotHeldUpInSendingABatch`, `TestABatchThatTheDiskCannotTakeIsSlowed`, `TestTheSpoolOfAResetConnectionIsDropped` and `clients/slowed_batch_repeats_in_asyncio.py`. `TestRedisPyIsNotHeldUpByAFullDisk` is expected to fail.
