# An `EXEC` that was refused after a pause dropped its `WATCH`

**Found by** a model, testing clients. A node or gateway stood still for 5 s. ioredis gave up after 3, sent its transaction again on a new connection, and overwrote a deposit.

**Cause.** The process first refused the old connection's `EXEC`, and took that for the end of its `WATCH`, though nobody would read the refusal. Only [an `EXEC` that ran](a-resent-exec-had-no-watch.md) asked whether its client had gone.

**Fix.** Every `EXEC` asks. After a pause the `WATCH` is lost in any case, as the client's close may be yet to come.

**Cost.** That partition's plain transactions from ioredis are refused for 15 s, even if the client had waited.

**Tests.** `TestAWatchIsLostIfItsExecIsRefusedAfterAPause` and `clients/pause_drops_a_lost_watch.py`.
