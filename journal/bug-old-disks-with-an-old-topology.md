# Old disks that come with their old topology

**Open.** Found by reading, and then shown in the simulation.

Regions that return on disks from before an [addition](adding-and-removing-regions.md) wait for the added region, because their `topology.toml` lists it. But a snapshot of a whole machine brings back the file too. If all the older regions return on such snapshots, none has heard of the new one. They recover from each other and serve old data, although the added region still has the later writes.

While that region is cut off, every bit that they can see is as in a cluster that never grew, and has just rebooted. So only waiting for an operator after every full restart would prevent it.

If it can be reached, it could tell them in the handshake. That is not built. It would only shorten the harm, as they have no reason to wait for its call.

For now, the manual says to give such nodes the latest file before they start.
