# A cell that was founded a moment late lost its lane

Found by CI, where `TestARollingRestartCostsNoErrors` counted a takeover, and traced by a model.

## How it showed

A new cluster was ready 3 to 9 s late, as a region waited for its own lane. With six foundings at once on six cores, 35 of 36 had such a lane. Some also counted a `forced` takeover, although no node had failed. No answer was wrong.

## Causes

1. A new shard's cells recover one after another, and three are enough for a takeover. A cell that was 100 ms behind did not count as able, so its neighbour bid for its lane at once. If both bid, the winner took the lane from the other, which counts as forced. That is what the test met when its failure was repeated.
2. A region is given its lane back after the same wait as a member is given the lead. If both waits began together, the leader sealed the lane and then handed over. The lane had no owner until some cell took it by force.

## Fix

1. A lane without any entry is left to its own region for 3 s from a cell's recovery, or its leader's start.
2. A leader that has sealed a lane finishes that takeover before it returns the lead. One that is ill still hands over at once. [So did one that is told to stop](stop-amid-a-handback.md).

## Cost

If a region dies amid a founding, its lanes get their first owner up to 3 s later.

## Tests

`TestANewLaneIsLeftToItsRegionForAWhile` and `TestTheLeadWaitsForALaneThatIsComingBack`. Of 36 more foundings, six at once, none had a lane away from its region.

The rolling restart's test was wrong too: see [flaky tests](../../reviews/flaky-tests.md).
