# One batch of 48 kB took a node to ten times its memory

**Found by** a model, testing limits on real processes: 800 `SETRANGE`s that each store 4 MB, over links of 20 MB/s.

**Cause.** Each made a draft at once, which then waited for room in the lane. Nothing counted those.

**Fix.** A draft of 256 KiB or more is charged to the budget until its task or its sequencer ends. A sequencer keeps 16 MiB of them. One more is thrown away as it is made, and its task waits in line to make it again. Size cannot be known before the run, and holding back all dear calls meanwhile would have stalled other users' small ones.

**Cost.** Such a write may be worked out twice.

**Test.** `TestDraftsThatWaitAreChargedForAndBounded`.
