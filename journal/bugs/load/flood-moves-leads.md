# A flood can move leads

**Open. Found by** a model, [measuring overload](../../decisions/admission-by-cost.md#overload-by-live-traffic). At twice 300,000 operations a second, twelve machines had 8 elections and 11 takeovers, although load is to move no lead.

**Cause.** The thread that sends heartbeats also carries the flood's frames, and its passes took up to a second. Its followers cannot tell that from a pause. In the simulation a leader kept its lead with turns of up to 250 ms of work, and lost it with 400 ms.

**Why it stays.** Longer leases would slow every failover. Heartbeats from another thread would vouch for a leader that is stuck. What is left is to bound each pass's work on peers' sockets, which needs those machines to measure. We did not try it. A lead that moves costs time, and no right answer.

**Since then** [one window for the whole process](../../decisions/process-window.md) narrows as turns run late, and a strained follower waits 150 ms longer for its leader. That makes such turns rare. The test imposes them, and still fails.

Two relatives have no test: a [returning region](../../decisions/returns.md) with no processor to spare refuses its users, and a processor that has merely become slow [passes for load](../../decisions/sick-leaders.md).

**Test.** `TestAFloodMovesNoLead`, in `sim`, which is expected to fail. It imposes the long turns, so a fix that prevents them needs another.
