# One receiver that kept failing held up other sends

**The problem.** A courier holds up to 8 MiB of sends for each shard. Past that it leaves them in the store, and scans for them once that shard's queues are empty. One queue that never emptied, as when `homestead:send-errors` is no stream, thus stopped all sends between the two shards. It was found by reading.

**The fix.** A queue that has failed for three seconds on a closed route keeps only its first send, and scans pass its receiver over. Once that send is delivered, the route is scanned again. `TestAStuckReceiverHoldsUpNoOther` delivers 6 of another receiver's 100 sends without this.

**A wrong guess.** At first one failure was enough. But after a scan the first delivery often gets `EARLY`, so a backlog moved at one send in 2.3 s, and 4 of 300 seeds ran out of time. With more time those four delivered each send once and in order, which tested the rule harder than the final setting does.

A limit for each receiver would need no timer, but a busy seller's backlog would close the route four times as often.

**Gaps in the simulation.** `TestEventsUnderFaults` used to accept `GAP` after any twelve loads or rebuilds. Now, whenever a relay gives up, it asks every running replica of the shard to read on from there, and fails if one can. In 500 seeds there were 27 such gaps, and none could.

**Seeds that catch up slowly.** About one seed in 500 leaves a region behind after 30 s, with batches of 256 bytes and a busy market. Forcing both made 3 of 160 fail. Fetches four times as large, the obvious guess, still left 2. In one of those, two lanes took turns at one fetch for each round trip, and each fetch gained three to eight entries. The region kept moving, but hardly faster than the market wrote. This is not fixed.

Seed 402 was later traced message by message. Each fetch brought its full 1,024 bytes, which was one to three entries, and took about 90 ms with its commit, while the market wrote some 35 entries a second to each lane. So the bound is four batches for each round trip. A real node's batches are at least 512 times as large, which makes that about 3 MB/s for one lane over the longest link. Only more throughput would cure it. `TestARegionCatchesUpWithALaneThatOutrunsItsFetches` forces the case, and is expected to fail.

**A fetch now grows with its lane.** While the link has room to spare, a fetch may bring twice what the lane was written since the last one was sent, up to 8 MiB. So the bound is no longer the batches, and is about 40 MB/s for one lane over the longest link, by arithmetic. Several fetches at once would need an order among their answers, and a larger fixed size would queue on thin links. A source of v0.8.0 still sends four batches.

That test now passes. It had never stopped its writes, so its last comparison of replicas could not have passed either. It now stops them once the region is back.

The rule for a receiver that keeps failing has since become part of [that for a busy one](../../decisions/a-busy-receiver.md).
