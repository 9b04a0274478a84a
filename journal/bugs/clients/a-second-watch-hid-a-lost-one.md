# A second `WATCH` hid a lost one

**Found by** a model, testing [the ledger of watches](ioredis-runs-unguarded-at-a-stop.md). ioredis watched a balance, its node crashed, and it then watched a cart on a new connection. Its transaction overwrote a deposit.

**Cause.** Only a transaction with no `WATCH` at all was compared with the lost ones.

**Fix.** Each entry has a digest of its first key. A transaction that begins by watching that key has been begun again, and runs. One that begins with another key of that partition is refused.

**Cost.** After a loss, that library's other kinds of watched transaction in the partition are refused too, for 15 s or once.

**Left.** A program that watches the same key a second time amid a transaction looks like one that has begun again.

**Tests.** `TestASecondWatchHidesNoLostOne` and `clients/second_watch_hides_a_lost_one.py`.
