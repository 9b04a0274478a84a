# Where the time goes at full size

## The question that one host cannot answer

A 32-core host carries at most 2,200,000 operations a second, and has room for neither 40 million users nor a disk for each node. Its nodes have eleven peers, and its network is a function call. So its profiles may point at the wrong costs. At 3,300,000 operations a second for 40 million users, through a region's death and the burst:

1. How much of a machine's time goes to computing, sending, the disk and waiting, and how far is that from the least that the work needs?
2. Which machines are last, and why?

The smallest cluster that should carry this load has 48 nodes of six cores, as 48 of four refused 15% of the burst. Twenty generators of four cores can send it.
