# A new cluster of many shards is ready late (open)

**Found by** a model, rerunning the scripts that v0.5.0 passes. One that starts 128 shards, to count their files, gave up after its 30 s.

**How it shows.** `homestead dev --shards 128`, three runs each on an idle machine. No answer is wrong. It is a regression.

| Processors | v0.5.0: ready after; lanes that changed owner | This release |
|---|---|---|
| 4 | 5.9 to 10.0 s; 1 to 18 | 28.9 to 30.4 s; 199 to 308 |
| 8 | 6.0 to 7.4 s; 0 to 16 | 21.7 to 24.8 s; 80 to 147 |

**Cause.** Known only in part. Many of the 512 lanes get another region as their first owner, and a node is not ready until its region has them back, which takes 3 to 9 s more. In the log of one shard, on a busy machine, the cells recovered from 4 to 7 s after the start, and leaders then handed over as they reached "fewer regions". One region took its lane at 10.5 s, and the other three at 13 s, when their [3 s of grace](../replication/late-cell-loses-its-lane.md) had run out. They went back at 20 s. Why those regions did not bid in time was not found, nor which change brought that about.

**Tried.** Since replicas quiesce, single runs were ready in 6.1 s on sixteen crowded cores, with no lane changing its owner, and in 15.5 s on two, with 64. Four idle ones have not been tried again. The next step is to do that, or else to bisect by the count of `no longer owning the lane` in the logs.

**Test.** `operator/many_shards_are_ready_late.py`, which is expected to fail.
