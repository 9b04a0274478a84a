# A slow leader seemed well, and lost its lane

**Found by** the simulation, in seed 84, once other changes had shifted it.

**How it showed.** Each turn of a leader came about 300 ms late. That is too late for its lease, so it sent no beacons, and too soon for an election. It did not hand over, and another region took its lane. Nothing was lost.

**Cause.** Two very late turns in a row count as an illness. But this leader was probing its routes, for which each turn posts a task. The prompt turn that ran it broke the row.

**Fix.** A prompt turn within 10 ms of a late one does not count.

**A wrong guess** was that the shard was on another reactor, and saw the host's verdict a turn late. Mending that changed nothing.

**Cost.** None.

**Test.** `TestASlowLeaderHandsOverThoughSomeOfItsTurnsArePrompt`.
