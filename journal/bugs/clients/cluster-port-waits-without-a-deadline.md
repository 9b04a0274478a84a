# Node.js cluster clients waited for other nodes without a deadline

**Found by** two models, testing a request's path and checking recorded runs.

**It showed as** no answer in 30 s from a node without a founding, which ran those writes once it had one. Clean stops alone made answers take 3 to 4 s, where 1.8 are promised.

**Cause.** Such a client's first request for a shard waits until the other nodes have finished what they had. That wait had no limit of its own, and a node without a founding never ended it. A stopping node waited 3 s for input on connections that it had already closed. One client's backlog held up every shard. A request whose connection was closed during the wait ran without having waited.

**Fix.** All waits for other nodes share a deadline of 1.3 s, and the request is then refused. The shard's next request goes on with the same wait. A node without a founding waits for nobody. A drain skips closed connections, and after 25 ms names the slots of a backlog in place of awaiting it.

**Cost.** A request that would have waited up to 6 s for a silent node now gets `TRYAGAIN`. A bulk load, and a request behind a backlog for its own slot, still wait for longer.

**The first form of this fix** turned other clients' delays into refusals, as the test of all clients showed. A backlog that lay unread in its socket was never searched, and a long load held up every drain though none of its slots had moved. The first is now read, and the second skipped.

**A redirected request that lost its place** was also seen twice on a busy host, with no fault. It had 0.5 s to arrive, and now has 1 s, which is all that the deadline of those behind it allows. A slower client still gets `TRYAGAIN`, and nothing runs out of order.

**Tests.** `TestARequestIsRefusedIfAnotherNodeIsSilentAndTheNextGoesOnWaiting`, `TestADrainDoesNotWaitForInputThatWillNeverRun`, `TestABacklogHoldsUpOnlyItsOwnSlots` and `threads/unfounded_node_hangs_a_cluster_client.py`.

**Still open.** A backlog for moved slots that is too large to search holds a drain for up to 3 s, so other Node.js clients' first requests for a shard are refused meanwhile. Giving up on it sooner would refuse most of that load instead. `TestALargeBacklogForMovedSlotsHoldsUpNoDrain` is expected to fail.
