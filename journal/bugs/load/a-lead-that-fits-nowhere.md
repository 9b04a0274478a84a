# A lead that fits nowhere is passed round

**Open. Found by** [reading](../../reviews/two-fixes-around-handovers.md#from-reading-alone), and then shown in the simulation. It has not been seen on real processes.

A region has three machines and twelve leads. Two can carry four, and the third only three. Whichever has the lead that is left over is full, and `Offloads` passes a lead from it to a machine that is not. That one is then full in its turn. So a lead changes hands about every 3 s for as long as the load lasts. Some node refuses calls wherever the lead is, so the moves gain nothing. Each holds up a shard's calls for some milliseconds, and costs cluster clients a hop.

There were 23 handovers in a minute if a lead cost three quarters of the share that is put down to it, or all of it. At 60% or less it was not passed round. Since [leads come back one at a time](leads-came-back-at-once.md), there are 19.

**Cause.** The rule counts half of a lead's share against the taker, and ignores the taker's rest and its past. [Both were chosen](../../decisions/leads-leave-full-machines.md#options), as the share overrates most leads, and a taker with a bad past is better than refusals. `Restores` likewise lets a saturated holder return a lead to a node that rests. Only the 3 s in which a move has yet to show hold either back.

**Why it is open.** Heeding the rest gives back some of what the rule gained, which was 3.2% refused against 2.0 in a replay of rented machines. A rest also belongs to one lead, so the full node would pass its others round instead. A cure needs each node to remember how many leads filled it, and that needs a run on separate machines. None of these was built.

**Test.** `TestALeadThatFitsNowhereIsNotPassedRound` is expected to fail. It does fail outright if there is more than a handover in 2 s.
