# One lost disk in each of two regions can need an order

**Found by** the simulation, in seed 9010023 at 9ed66c1. It is open. Nothing is lost or answered wrongly.

**How it showed.** After a power-off, one member of each cell missed the recovery. It returned 30 ms before another member lost its disk. The shard then waited for the folders of both, though one of them ran on its own.

**Cause.** A member that has missed a recovery takes a new stint, and [counts as having forgotten](bug-replaced-folder-passes-for-the-last.md) until both others have recorded that. One of those never did. With the emptied member, that made two in each of several cells.

**What to do.** `declare-lost` both members that status names, in each region. That gives up only their *other* folders, and the latecomer has none. The test shows that no write is lost by it.

**Not tried.** Until it stops, the latecomer knows that its folder is sound, and could say so in its `Welcome`. That changes the rule which guards against missing folders, and its model, for a wait that took one seed in about 17,000.

**Wrong guess.** That the latecomer had never caught up with its new cell, as the power-off came a second after the founding. It had.

**Test.** `TestADiskThatIsLostAsALatecomerReturnsNeedsNobody`, which is expected to fail.
