# After a long cut, two wrong clocks set the date

**Found by** a model, testing clocks on real processes. After a cut of 200 s, a node took its two neighbours' date, which was 6 s ahead. It could have expired keys by that, between the end of the cut and its first answer from a clock abroad.

**Cause.** A date needs the support of a second region. What a node knows of a silent clock widens with time, and the limit on that width was relative to the narrowest clock abroad. When all of those were silent, they bore out any date, and the two neighbours were the majority.

**Fix.** An estimate that is over 2 s wide bears nothing out.

**Cost.** A node that has heard no other region for half a minute cannot tell the date. It serves nothing then in any case, and needs one round trip afterwards.

**Test.** `TestALongCutLetsNoWrongNeighboursPrevail`.
