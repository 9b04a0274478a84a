# A link that turns lossy can fail a visitor's write

**Open. Found by** the simulation, when [dated generations](../folders/old-folder-outranks-a-new-history.md) changed what its seeds draw.

When a link begins to lose a quarter of its packets, a forwarded write in the first two seconds can fail, as with `UNKNOWN`. `TestALossyLinkRefusesNothing` demands that none does, and passes only by its seeds: v0.7.0 fails it in 3 of 30.

In the one run that was read, both regions' leaders handed over within 0.3 s of each other, each as "it reaches fewer regions". The writes that were then under way all ended in `UNKNOWN`. No fix has been tried.

**Test.** None. A later search of dated seeds, cut short after three minutes on busy cores, did not meet it again. Seed 0 meets it at the commit "Draw the size of a checkpoint as before, and scale it for memory".
