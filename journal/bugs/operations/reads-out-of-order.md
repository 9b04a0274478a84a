# One connection read 1, 2, 1 at a handover

**Found by** a model, testing homes on real processes, with a pipeline that was sent in pieces while the leader stopped.

**Cause.** The forwarder's queue of calls that have run was taken to be in order of position. A read that rested on a closed entry stood behind another user's write in the next one. The connection's next read saw only the first's position, found it applied, and ended. The handover then sent the first again.

**Fix.** A call takes the position of those that it is queued behind.

Safety here rested on single mechanisms, so each got a second:

- The router refuses a returned call that a later one of its connection has overtaken.
- A call whose result is known is not recalled, unless its entry can have been replaced. It ends as unknown.
- Dispatching stops at a call that is already sent.
- A local call runs only in the tenure that it was addressed to.
- Only an answered write is committed, and a committed one never runs again, even if its transaction then ends badly.

Not added: comparing the entry's term before a local write is concluded. Each term's entries begin with an opening, which already recalls it.

**Cost.** None.

**Tests.** `forward/order_test.go` and `router/order_test.go`. Every 41st seed now stops leaders under staggered pipelines on hot partitions. Without the fix and the router's check, 1 of 24 such seeds showed the bug.
