# One receiver that kept failing held up other sends

**The problem.** A courier holds up to 8 MiB of sends for each shard. Past that it leaves them in the store, and scans for them once that shard's queues are empty. One queue that never emptied, as when `homestead:send-errors` is no stream, thus stopped all sends between the two shards. It was found by reading.

**The fix.** A queue that has failed for three seconds on a closed route keeps only its first send, and scans pass its receiver over. Once that send is delivered, the route is scanned again. `TestAStuckReceiverHoldsUpNoOther` delivers 6 of another receiver's 100 sends without this.

**A wrong guess.** At first one failure was enough. But after a scan the first delivery often gets `EARLY`, so a backlog moved at one send in 2.3 s, and 4 of 300 seeds ran out of time. With more time those four delivered each send once and in order, which tested the rule harder than the final setting does.

A limit for each receiver would need no timer, but a busy seller's backlog would close the route four times as often.

**Gaps in the simulation.** `TestEventsUnderFaults` used to accept `GAP` after any twelve loads or rebuilds. Now, whenever a relay gives up, it asks every running replica of the shard to read on from there, and fails if one can. In 500 seeds there were 27 such gaps, and none could.
