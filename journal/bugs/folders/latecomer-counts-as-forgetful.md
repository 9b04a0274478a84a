# One lost disk in each of two regions could need an order

**Found by** the simulation, in seed 9010023 at 9ed66c1. Nothing was lost or answered wrongly.

**How it showed.** After a power-off, one member of each cell missed the recovery. It returned 30 ms before another member lost its disk. The shard then waited for the folders of both, though one of them ran on its own.

**Cause.** A member that has missed a recovery takes a new stint, and [counts as having forgotten](replaced-folder-passes-for-the-last.md) until both others have recorded that. One of those never did. With the emptied member, that made two in each of several cells.

**Fix.** That rule is there because another folder of the member might serve in the meantime, under a lower epoch. None can have while the process has kept running. So until it stops, the latecomer says that it is `Excusable`, and founds a generation as it would have before it took the epoch. The other regions' renewals still count against it.

**Cost.** A field in `RejoinResponse`, in format 7. A latecomer that also restarts in that moment still counts as having forgotten, as the model `forgetting` loses a write without its rule `Promptly`.

**Wrong guess.** That the latecomer had never caught up with its new cell, as the power-off came a second after the founding. It had.

**Test.** `TestADiskThatIsLostAsALatecomerReturnsNeedsNobody`, and that model.
