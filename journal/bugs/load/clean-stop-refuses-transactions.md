# A clean stop had other nodes refuse redis-py's transactions

**Found by** a model, testing [the fix for redis-py](../clients/a-stop-repeats-asyncio-writes.md). No release had it.

**It showed as** `TRYAGAIN: a node has failed`, once for each connection.

**Cause.** A node that had ever had a `WATCH` counted as failed once it was gone, and for redis-py that now covers every slot.

**Fix.** A stopping node with no open `WATCH` says that it has no watchers.

**Cost.** Such a stop takes up to a second longer.

**Tests.** `TestANodeThatStopsOutsideAnyTransactionHasNoWatchers` and `clients/clean_stop_refuses_other_nodes_transactions.py`.
