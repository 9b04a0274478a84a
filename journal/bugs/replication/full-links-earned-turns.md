# Copies that filled a link earned more turns on it

`TestRegionCatchesUpOverSlowLinksWithoutWaste` copies 24 shards, or 15 MB, over three links of 500 kB/s. Its seed took 15.5 s, and the limit is 17.5. An unrelated change made some messages a few bytes longer, and it took 18.1 s. Another seed had been over the limit all along.

The first guess was that the longer messages cost the time. They did not: the links carried only 5% more than the data. A list of every copy, with its link and its duration, showed the cause. A copy took 1.5 s alone on a link. But up to four then shared one, took 6 s each, and ended in a queue on one link while the others lay idle.

A copy [earns another turn](../../decisions/copies.md#many-small-shards) if it ends within 2 s and its last answer met a queue of under 30 ms. That was meant to show that the link had room. But the window holds the queue at 10 ms, so a copy that filled its link passed too.

A copy now earns nothing if a whole round of its window met a queue. A single late answer does not count, as a busy machine makes some late.

| Seconds for seed | 0 | 1 | 2 | 3 | 4 to 7 |
|---|--:|--:|--:|--:|--:|
| Before | 18.08 | 15.26 | 17.42 | 16.08 | |
| After | 15.22 | 15.28 | 16.00 | 16.06 | 15.24 to 15.72 |

The data alone needs 10 s. About 2 s more pass before the first copy begins, and each copy starts with an idle round trip. `TestACopyThatFillsItsLinkEarnsNoTurn` has the rule.

This fix was left out of v0.8.0, and taken up when the same test ran over again, at 18.0 s. It then took 15.7.
