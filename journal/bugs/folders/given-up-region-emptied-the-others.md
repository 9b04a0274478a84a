# A region that was given up emptied the others, or outranked them

Found by a model, reading for other counts that begin again after an order, as [generations did](old-folder-outranks-a-new-history.md). The simulation then showed each case. All take the return of a whole region's old folders.

## Losses

A cell empties itself when another says that it has been declared lost more often than it knows. A history that was given up may have counted such losses, as any move of the whole cluster does. So the region that returned had the *others* set their data aside.

Two things now prevent that.

- When all of a cell's members are declared lost, its count jumps to its generation's date. So after `declare-lost` the returning region is the one that gives way.
- A cell that has been through an order takes no such word from one that has missed its last recovery, until that one serves. A region from before `start-empty` never does. It waits until its nodes get their later folders back, or empty ones.

## Epochs

`start-empty` draws its epochs at random, so those of a second one may be the lower. The returning region then took its own log for the best, and went on without seeing a conflict. Epochs cannot follow the date, as `HS.HOME` has 32 bits for them.

A cell in doubt that has missed an order now stops if its log is higher than a serving cell's final entry, and lacks it. If its folders were declared lost, it gives way instead.

It knew of a missed order only by that order's later date. Seed 6027 of `TestAnyOldFoldersReturn` set all clocks back between two orders, and the returning region stopped the others. In a shard that has had any order, a recovery that the cell has missed now counts too: `TestOnlyTheRegionThatReturnsStopsThoughTheClocksHaveGoneBack`.

## Cost

None in speed or format.

## Tests

`TestARegionThatWasGivenUpEmptiesNoOther`, `TestARegionFromBeforeStartEmptyEmptiesNoOther` and `TestAfterASecondStartEmptyOnlyTheRegionThatReturnsStops`.
