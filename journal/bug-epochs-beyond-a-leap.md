# Takeovers can outrun a leap

**Found by** the model that made [epochs leap](epochs-and-orders.md), which left it as an assumption. Another showed it in the simulation.

**How it showed.** Two regions made 10,000 attempts at a takeover while the third was cut off. They forgot those on old disks, and a write was confirmed. Their later disks then returned, and the takeover outranked the write. If they had forgotten on an order, later writes were safe already.

**Cause.** A leap passes over 4,096 attempts. It can be no larger, as `HS.HOME` has 32 bits for a lane's epoch.

**An attempt, 37848ac0.** From format 7, a leap also adds one to the epoch's bits from the 36th on, which clients do not see. That passes over 2³³ attempts. `start-empty` sets those bits as if it had leapt all the way to its epoch, so histories rank as they did. A new lane's first leap leaves them alone.

**Rejected.** A limit on the attempts while a region is silent. A lane could then lose its owner for good because one region is down.

**Why it was taken out.** It cured the loss, but five simulations that had passed then failed. In four, a region's removal or addition made no progress, as in `TestARegionThatReplacesAnotherCannotBeGivenUp`. In the fifth, a region caught up over slow links in 18.0 s where 17.5 are allowed, perhaps as each epoch had three more bytes. Those take far fewer faults than this bug. The attempt may well be mended.

**Still open.** `TestEpochsFarAheadThatWereForgottenOutrankNobody` is expected to fail. `TestEpochsFarAheadThatWereGivenUpOutrankNobody` has the cases with an order, which pass.
