# A drain held redis-py's write until it had been sent again

**Found by** a model, testing clients on real processes. One worker held a `WATCH` for 3 s on a drained node. Ten others, with `socket_timeout=2`, each had one debit run twice. No release had it.

**Cause.** A drain closes a connection of redis-py's only while [no transaction is open](../clients/planned-stops-repeat-writes.md). It held the request for 2 s in waiting for that, and then ran it with all its own time.

**Fix.** It waits 300 ms, which count against the request's 1.8 s.

**Cost.** Beside a longer transaction, more connections are spared, and learn of new nodes only when theirs stops.

**Tests.** `TestADismissalsWaitForATransactionCountsAgainstTheRequest` and `clients/drain_holds_a_redis_py_write.py`.
