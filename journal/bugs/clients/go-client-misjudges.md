# The Go client misjudged a frozen region, a settled write and closed connections

**Found by** a model, testing the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `WriteOnce`, called to settle an `UnknownError`, gave `ErrUnavailable` for a debit that had been written. | Each call began without doubt. | The client remembers the ids that it left in doubt, and marks those that it draws, so that any process knows them. For those, an error that claims that nothing was written is an `UnknownError`. | `TestAWriteStaysUnknownUntilTheClusterAnswersForIt` |
| With deadlines under 2.2 s, every request failed for as long as the region was frozen. | [An earlier fix](go-client-gives-up.md) held a caller's deadline against no node, and so started no probe either. | It starts the probes, which have their own deadline. | `TestImpatientCallersLeaveAFrozenRegion` |
| With TLS, requests went abroad or failed for 20 s after a rolling restart. | go-redis checks an idle connection only if it can see its socket. Each closed one cost an attempt, and marked the node down. | The dialer shows it the socket. | `TestClosedTLSConnectionsAreNotUsedAgain` |

**Turned down.** Every `WriteOnce` could begin in doubt. But then a first attempt that was surely refused could not be told from one that was not.

**Cost.** About 100 bytes for up to two days, for each write under a caller's own id that ended unknown.
