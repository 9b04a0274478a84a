# Clocks that are wrong together, or all stop

**Found by** the model that designed [the clocks](../../decisions/clocks.md), which left both as assumptions.

## Two wrong clocks expired keys early

Two of a region's three clocks were 2 hours fast, and a key with an hour to live was gone. At 50 hours a `ONCE` write ran twice.

**Cause.** The date was the median of three neighbours, which are the likeliest to share a wrong time service.

**Fix.** The neighbours still give the exact date, but it counts only if three clocks in two regions are within a second of it, and no other date has as many (`clock/jury.go`). If another has more, the node goes by that. The answers were already coming, with the pings to other regions. So any two clocks may be wrong, or all of a region's. With only two regions the latter is a tie, and calls that need the date are refused in both.

**Rejected.** The slowest clock: one that is years behind would keep every key. A veto by far clocks that have been heard: a node whose clock has just leapt hears its wrong neighbour first, and would sweep before they answer.

**Cost.** After a start or a leap, calls that need the date wait for a round trip to the nearest region, as leases do. A node that is overruled knows the date only to within that trip.

**Tests.** `TestTwoWrongClocksExpireNothingEarly`, `TestClocksThatAreWrongTogetherAreOutvoted`.

## A machine whose clocks all stood still serves old reads

**Open,** as no fix leaves reads local. A leader's machine is suspended with all its clocks stopped. As it resumes, a bounded read misses a write that was confirmed 10 s before. `TestClocksThatAllStoodStillServeNoOldRead` is expected to fail.

**Why nothing can tell.** Take a second run with no suspension, in which the read arrives at that same instruction. Memory, disk and clocks are alike in both, and so is all that has arrived, since the others' news may be behind the read. So a node that answers without asking in the second run does so in the first, and every read would have to ask. A member of its own cell will not do, as a region's machines may be suspended together. Every read would then wait 30 to 60 ms for another region, which is what the store exists to avoid.

Within a region, `READ strong` pays that price, and is right (`TestAStrongReadOutlivesClocksThatAllStoodStill`).
