# A cluster that returns to all the machines that it has left serves old data

**Open, as no fix is possible. Found by** the model that wrote [the rules for folders](../../decisions/where-a-folder-counts.md).

**How it shows.** Every region moves to new machines at once, on an order, and confirms writes. The new machines are then stopped, and the old ones started. The same happens if all regions but one return, and that one is declared lost.

**Why nothing can tell.** Take a second run, in which the cluster only stops, and starts again. The old machines were off for all that came between, so they have the same bits in both runs, and hear nobody who knows better. The second run must need no operator.

If the nodes stay on their machines, their notes show that the folders are old. If any moved region answers, it does.

**Test.** `TestFoldersThatWereGivenUpServeNothingIfAllReturn` is expected to fail.
