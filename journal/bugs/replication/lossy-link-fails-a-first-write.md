# A link that turns lossy failed a visitor's write

**Found by** the simulation, when [dated generations](../folders/old-folder-outranks-a-new-history.md) changed what its seeds draw. When a link began to lose a quarter of its packets, a forwarded write in the first two seconds could be refused, or end in `UNKNOWN`. `TestALossyLinkRefusesNothing` passed only by its seeds: 3 of 30 failed on v0.7.0, and 3 of 80 later.

**Cause.** In all three of the later runs a leader handed over, as "it reaches fewer regions". Every connection over such a link has gaps. It was enough for the leader's probes to be in one while a follower's were answered for 50 ms. A former leader cannot repeat its forwarded calls through a third region, so those that were stuck in the link stayed there until their time was up.

**Fix.** A leader that still reaches some region waits 350 ms for that verdict, as its letters go around meanwhile. None of 300 seeds then failed. That makes the accident rare, not impossible: a follower can be lucky for seven probes in a row.

**Cost.** A leader that really is cut off from one region hands over after 0.9 s, not 0.5, and its writes take the longer way until then. One that reaches no region is as quick as before.

**Test.** `TestAGapThatLettersGoAroundMovesNoLead`.
