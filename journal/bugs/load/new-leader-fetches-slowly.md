# A new leader fetched the other lanes slowly

**Fixed. Found by** `shop-node-kill.json` at 240,000 operations a second. The dead node's shards were writable after 0.5 s, but their reads took 100 to 900 ms until 1.2 s. The aim is 10 ms from 1 s on.

**Cause.** A cell misses the other regions' entries while it has no leader, and the next one fetches them. A fetch that callers wait for may be a whole batch. But that was judged by when the lane had last been fresh, and a new leader has no such time. So it began at 64 KiB and doubled every other round trip, as a returning region does. Meanwhile the owners found it lagging, and stopped sending. Only travellers read those lanes, but each such read holds up its whole pipeline.

**Fix.** A new leader whose cell still has its own lane counts from its election. The cell cannot then have been away for long.

In the simulation, with 1 MB a second in each lane, three seeds:

| The last slow read, after the death | Own lane | 60 ms away | 70 ms | 110 ms |
|---|--:|--:|--:|--:|
| Before | 0.4 s | 0.7 to 0.8 | 0.8 to 1.0 | 1.0 to 1.3 |
| After | 0.4 s | 0.45 | 0.45 | 0.5 to 0.7 |

**Test.** `TestANewLeaderSoonReadsBusyLanesOfOtherRegions`.
