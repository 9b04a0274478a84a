# Takeovers could outrun a leap

**Found by** the model that made [epochs leap](../../decisions/epochs-and-orders.md), which left it as an assumption. Another showed it in the simulation.

**How it showed.** Two regions made 10,000 attempts at a takeover while the third was cut off. They forgot those on old disks, and a write was confirmed. Their later disks then returned, and the takeover outranked the write. If they had forgotten on an order, later writes were safe already.

**Cause.** A leap passed over 4,096 attempts. It could be no larger, as `HS.HOME` has 32 bits for a lane's epoch.

**Fix.** From format 7, a leap also adds one to the epoch's bits from the 36th on, which clients do not see. That passes over 2³³ attempts. `start-empty` sets those bits as if it had leapt all the way to its epoch, so histories rank as they did.

**Rejected.** A limit on the attempts while a region is silent. A lane could then lose its owner for good because one region is down.

**A wrong guess.** The fix was once taken out, as five simulations failed with it. It had only shifted their timing, by making messages longer.

- Four then met [another bug](../regions/order-dies-with-its-region.md), as their operator happened to give an order in the region that was about to die.
- `TestRegionCatchesUpOverSlowLinksWithoutWaste` took 18.0 s, where it allows 17.5. Without the fix, four seeds took 15.5, 16.3, 16.7 and 17.8 s. The last copies are spread unevenly over nodes and links.

**Cost.** Three more bytes for each epoch in a message or record. Logs and `HS.ADMIN STATUS` show the whole epoch.

**What is left.** Earlier releases would show the high bits in `HS.HOME`, so a leap is as before until an upgrade is finished. `TestEpochsFarAheadOutrankNobodyWhileAnUpgradeIsUnfinished` is expected to fail.

**Tests.** `TestEpochsFarAheadThatWereForgottenOutrankNobody` fails without the fix. `TestEpochsFarAheadThatWereGivenUpOutrankNobody` has the cases with an order. `upgrade/first_high_leap_breaks_nothing.py` takes a token, a feed and a backup of v0.7.0 through the first such leap.
