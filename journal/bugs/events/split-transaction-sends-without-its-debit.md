# A split transaction sent money without its debit

A model found it, testing clients. A `MULTI` had a `DECRBY` that failed, and a script with a send. Their keys had two tags that share a slot. The sender kept the money, and the receiver got it too.

**Cause.** Writes to one slot are split into a transaction for each partition. A bare `HS.SEND` prevented that, but one in a script did not.

**Fix.** No transaction is split if it has a script that may write. It gets `CROSSSLOT`, as it does with any other two tags. To look for `HS.SEND` in the source would miss a script that computes the name, and once that runs, the other parts have too.

**Cost.** A transaction of several users' scripts no longer works where their tags happen to share a slot.

**Tests.** `TestWhatIsNeverSplit` in `internal/redis/server`, and `events/split_transaction_sends_without_its_debit.py`.
