# A new cluster of many shards was ready late

**Found by** a model, rerunning the scripts that v0.5.0 passes. One that starts 128 shards, to count their files, gave up after its 30 s.

**How it shows.** `homestead dev --shards 128`, three runs each on an idle machine. No answer is wrong. It is a regression.

| Processors | v0.5.0: ready after; lanes that changed owner | This release |
|---|---|---|
| 4 | 5.9 to 10.0 s; 1 to 18 | 28.9 to 30.4 s; 199 to 308 |
| 8 | 6.0 to 7.4 s; 0 to 16 | 21.7 to 24.8 s; 80 to 147 |

**Cause.** Known only in part. Many of the 512 lanes get another region as their first owner, and a node is not ready until its region has them back, which takes 3 to 9 s more. In the log of one shard, on a busy machine, the cells recovered from 4 to 7 s after the start, and leaders then handed over as they reached "fewer regions". One region took its lane at 10.5 s, and the other three at 13 s, when their [3 s of grace](../replication/late-cell-loses-its-lane.md) had run out. They went back at 20 s. Why those regions did not bid in time was not found, nor which change brought that about.

**It no longer shows.** On four idle processors two runs were ready after 6.1 and 12.9 s. On sixteen crowded ones it took 6.1 s, and no lane changed its owner. On two it took 15.5 s, and 64 did, most as their leases ran out for want of a processor. Which change mended it was not found.

**Test.** `operator/many_shards_are_ready_late.py`.
