# `SCAN` and status took no notice of a fenced user

**Found by** a model, testing restores.

**The problem.** While a large user was being restored, `SCAN` could miss keys that they had both before and after. If the restore died, status said that the cluster was healthy, though that user was refused for good.

**The cause.** The fence was only in the partition's header, which neither reads.

**The fix.** Each slot also lists its fenced partitions. A step of `SCAN` that would pass over one is refused. A shard's courier reads the lists with its first scan and then hears of changes, so status names the user, and after five seconds exits with 1. Its advice at first left out `--match`, and so took the user's other keys back too (`status_advises_too_wide_a_restore.py`).

`DBSIZE` still counts what is stored, as refusing it would let one user stop every client's count. A feed shows each step, since each is a write, and ends with the right values.

**The cost.** `SCAN` makes one more seek for each slot.

**Tests.** `TestAScanPassesOverNoFencedPartition`, `TestAWholeRestoreKeepsClientsAway` and `TestRestoresFencesUnderFaults`.
