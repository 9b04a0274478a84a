# A batch over a slow link was refused

**Found by** a model, checking a record of clients' requests. One client sent 40,000 writes to an idle cluster over 100 Mbit/s, and 24,000 were refused.

**Cause.** Whatever was still arriving half a second behind the running request passed for live traffic, unless it had filled the backlog by then.

**Fix.** A client that waits for its link can wait for the node too. It shows by where its input stops: live traffic is sent a request at a time, but a link cuts a batch into packets anywhere. A connection is not shed while most of its recent arrivals end inside a line, or inside a TLS record. Its backlog then fills, and slows it.

**What would not do.** A connection that has never been idle need be no batch: live traffic is not idle in an overload either. Lines alone miss redis-py under TLS, whose records end where requests do.

**Cost.** Live traffic that fills its own link is slowed, and not refused.

**Tests.** `TestABatchOnASlowLinkIsNoFlood` and `TestTheEndsOfRecordsAreFollowed`, in `server`.

**Behind a proxy.** Another model found that a proxy which ends TLS passes on whole records, and those of redis-py end where its requests do. But redis-py never shares a connection, so it sends no live traffic, and is now never taken for it. A library that writes each request apart, and gives no such name, still can be. The tests are `TestABatchIsNoFloodForEndingWhereRequestsDo` and `record/batch_behind_a_tls_proxy_refused.py`.
