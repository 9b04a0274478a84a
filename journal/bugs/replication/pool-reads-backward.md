# A pool read backward, and `WATCH` let a deposit be overwritten

**Found by** a model, testing stock clients. The manual allowed the backward read. A gateway that was cut from its region's nodes answered `WATCH` through another region, a `GET` on another connection showed less, and `EXEC` then overwrote 155 of 15,781 confirmed deposits.

**Cause.** Only the replies to writes were held until the local cell could serve no read without them.

**Fix.** Every answer from another region is held so. That alone would add 1.2 s to each read while the cell is out of reach. So a home says how long the partition has been as it is, from a small table of times by hash, and the hold is shorter by that much. Most reads are not held at all.

**Cost.** While a node or gateway reaches no leader of its own cell, a read of what was written within the last 1.2 s waits out the rest of that. So do `SCAN` and `HS.HOME`, which no home answers. Those that have also waited for an election may be refused.

**Tests.** `TestBypassNeverLetsTheLocalCellGoBack` demanded the early answer, and now forbids it. `TestOnlyYoungDataIsHeldForTheLocalCell`. The history's checker now holds all of a region's connections to what any has read, in the simulation and in `verify`.
