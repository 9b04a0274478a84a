# An `EXEC` that was sent again had no `WATCH`

**Found by** a model, testing [the ledger of watches](ioredis-runs-unguarded-at-a-stop.md). A node crashed while eight conflicts were on their way from a distant home. redis-py's cluster client sent each transaction again, and overwrote eight deposits.

**Cause.** The `WATCH` left the ledger when its `EXEC` began, so none was lost with the node.

**Fix.** It stays until the reply is made, and is lost if the client has gone by then.

**Cost.** A crash loses more of them, and so has more plain transactions refused.

**Left.** A reply that the network loses after it has left the node. That is a connection which only its client knows to be broken.

**Tests.** `TestAWatchIsLostWithTheReplyToItsExec` and `clients/redis_py_resends_a_failed_exec_unguarded.py`.
