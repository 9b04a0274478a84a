# Large writes were refused on fast links

**Found by** models, testing the links and the operator's settings. Writes of 300 kB got `too large for the link` on idle links of a gigabit.

## With an overstated `rtt_ms`

**Cause.** A call left time for the configured round trip. At 3,000 ms that left none for crossing.

**Fix.** It leaves time for at most 100 ms more than the last beacon took. A figure that is about right is used as before, so no queue sways it.

**Test.** `TestAnOverstatedRoundTripLeavesCallsTheirTime`, in `lane`.

## After a quiet minute, 180 ms from the home

**Cause.** The connection for large frames closed when idle. Two handshakes and a slow start take six round trips, which is 1.1 s, and a forwarded call has 1.3 s to measure its link and cross twice.

**Fix, in part.** That connection now stays for as long as the one for leases. It costs one open file for each peer that has been sent a large frame.

**Still open.** The first two such calls between two nodes are refused, as TCP has yet to open its window: a longer trial would leave no time to cross. Only sending some hundreds of kilobytes to every far peer in advance would cure that, which slow links could not bear.

**Test.** `TestTheConnectionForLargeFramesOutlastsAQuietSpell`, in `transport`.
