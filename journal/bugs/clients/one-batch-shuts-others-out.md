# One client's batch got other users refused

**Found by** models, testing limits, dear requests and cold data, on idle clusters with no fault. There were four causes. No fix changes what is ordered, or in which order a partition's calls run.

## The socket's window

Beside one batch of 2,000 `ZADD`s, other users had 168 of 240 small writes refused. 500 `LREM`s on a long list did the same.

**Cause.** A batch takes up to 1,536 seats before anything shows what its calls cost. Once its oldest was late, only 64 unearned seats were allowed, and everybody was judged by a count that the batch alone kept far above that. Floods were also counted by a slot's low byte, so one user in 256 passed for the flooder.

**Fix.** A window has two ledgers. A bulk load, or a flooding partition, must find room among all calls. Any other call needs it only among the others. Seats are counted by the whole slot.

**Cost.** A map's upkeep for each call that enters a window. Both kinds may have their unearned seats at once. A pipeline under 32 KiB, of dear calls on many partitions, is no bulk load, and still counts among the others.

It also seems to cost refusals where processors are short. With a checker and sixteen processes on three cores of a busy host, a calm spell of 40,000 to 60,000 requests had 46 to 351 errors in five runs with this fix, and 1 to 64 in four without. Two pairs differed in nothing else: 138 and 178, against 4 and 64. No answer was wrong. Our guess is that calls which used to wait behind a batch now add to the load. Allowing the others only the trickle while the common ledger is late has not been tried.

**Test.** `TestOthersFindRoomBesideABatchThatTurnsOutDear`, in `admission`.

## The queue for the disk

A job that deleted cold lists in batches of 4,000 got 2% of other users' cold reads refused.

**Cause.** Its loads joined the one queue without limit, and everyone else was refused once that was 100 ms long.

**Fix.** Bulk loads have a queue of their own, and the two take turns. Serving the others first would have let live traffic starve a batch.

**Test.** `TestABulkLoadsQueueForTheDiskHoldsUpNobodyElse`, in `cell`.

## `SETRANGE` far past the end

Of 1,500 with an offset of 8,000,000, 1,294 failed, as did 467 requests of other users.

**Cause.** The brief run padded the string to 8 MB, on the shard's goroutine, before the limit on what it writes showed it to be dear.

**Fix.** It gives up first, if the string would grow by more than a brief run may write.

**Test.** `TestABriefRunPadsNoStringFar`, in `command`.

## A batch that trickles in

Another model sent 2,500 dear writes for many partitions at 5 Mbit/s, and 12 neighbours had some 200 requests refused.

**Cause.** They never formed a deep backlog, so they took the seats of live traffic.

**Fix.** A call is seated as bulk once its connection has been sent 32 KiB within half a second of being idle, and from redis-py in any time.

**Cost.** Live traffic of 64 KiB a second or more has only the bulk share of a window for its first half second.

**Tests.** `TestABatchThatTricklesInLeavesRoomForOthers` and `guards/trickled_batch_shuts_others_out.py`.
