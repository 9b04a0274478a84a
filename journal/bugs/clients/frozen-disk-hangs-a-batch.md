# A frozen disk hung a redis-py batch, which then ran late

**Found by** a model, testing the [spool](slowed-batch-repeats-in-asyncio.md) on real processes, before any release had it. With a node's disk frozen, 100,000 credits from redis-py were paid several times. At the thaw, connections that the client had long closed ran on, over later confirmed writes.

**Cause.** A connection waited for its file without a limit, and sent no replies meanwhile, so its client timed out and sent the batch again. Nothing marked what had waited as late, since the process had not paused.

**Fix.** Replies leave during every wait for the disk.

| Case | What happens |
|---|---|
| The store hangs, or a write to any spool is overdue | No spool is begun |
| A turn's writes take half a second | The spool counts as full. The chunk is served from memory, and the write counts for nothing if it ever ends. |
| A read-back takes over a second | It is a pause for that connection: all that waited is refused, [unread](unreadable-batch-repeats.md) |
| The connection ends during a read-back | The wait ends too |

**Turned down.** Closing the connection when a read-back is late. redis-py would at once repeat what had run, even with no timeout.

**Cost.** A batch may stand still for half a second. On a disk that slow its sender is held up, [for a second](slowed-batch-repeats-in-asyncio.md).

**Tests.** `TestABatchIsAnsweredWhileTheDiskIsFrozen`, `TestNoSpoolIsBegunOnADiskThatHangs`, `TestWhatWaitedForAFrozenDiskIsRefused`, `TestAConnectionEndsWhileItsSpoolIsFrozen` and `clients/frozen_disk_hangs_a_redis_py_batch.py`, also with `--amid` and `--device`.
