# After a power cut, a new cluster waited for folders that never were

**Found by** the simulation (seed 4003664 at 5fdd89ba), and traced by a model.

**How it showed.** During a founding on a bad network, three regions recovered and opened their lanes. Everything lost power before the fourth had recovered. The shard then asked for `declare-lost` of that region's nodes, although no disk was lost, and repeating `homestead found` did not help.

**Cause.** A cell that has never recovered looks as if it had been emptied. Once a shard has entries, that holds up a recovery of all the others.

**Fix.** In a founding, no lane gets its first owner until every region has recovered or was declared lost. Until then the shard has no entry, so after a power cut it is vacant, and the repeated order starts it.

**Cost.** A region that fails during the last second of a founding now holds it up until it is back, as one that fails earlier always did. `start-empty` is unchanged.

**Rejected.** Letting the order give up the folders: a founder on an old disk does not know that its founding was finished. Telling a founding from `start-empty` by its low epochs: they follow the date.

**Tests.** `TestAFoundingOutlivesAPowerCutBeforeItsLastRegionHasRecovered`. `TestANewLaneIsLeftToItsRegionForAWhile` had a founding go on without a region that is a minute late. It now asserts all that it did of `start-empty`, and that a founding keeps the lane for that region.
