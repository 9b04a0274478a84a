# Two regions that moved and returned served old data

Found by a model, reading the fix for [replaced folders](../folders/replaced-folder-passes-for-the-last.md), and shown in the simulation and on real processes.

## How it showed

Two regions stopped together, and started on other machines with copies of their folders. Writes were confirmed there. Both then returned to their first machines, which had not been rebooted, and to the folders on those, while no other region could be heard.

40 of 40 balances were old, and 40 writes were confirmed on top of them. Once a third region answered, a replica stopped, as its final entries conflicted.

## Cause

A mark speaks only for its own machine. Each of the two cells found its marks whole, and so went on without a recovery. Only the other regions knew that it had had one since, and two cells need nobody else for a lease or a write.

## Fix

Such a cell has *resumed*, and says so on its letters. Two that have ignore each other, as if their link were cut, until one is *endorsed* (`lane/endorsement.go`). That takes an answer to its own beacon from a cell that has neither resumed nor is in doubt, or from all other cells but one. A region that knows of a later recovery gives none, and puts it in doubt instead. Heartbeats pass the endorsement on, so it lasts as long as the generation.

The answer lists every region's last recovery, which the cell commits first. The model `returning` shows why: a region may record its neighbour's recovery on the other machines, and return before it has begun its own. The others then rightly endorse it, and it would endorse that neighbour.

## Cost

A cell that has resumed is not in doubt, so a restart of the whole cluster needs no recovery, and waits for no node. It takes one more round trip, or [over 2 s](far-region-taken-for-silent.md) while a region is silent. While two regions are dark, a restart of all the others *at once* waits for one of those, or for `vouch`. A byte in each letter, heartbeat and beacon of format 5.

## What failed

- Marks were made to count only if some founder had kept running. A region whose three processes restart then waits for every other, and four scripts failed.
- On paper: keeping the generation provisional until it is endorsed. A restart of the whole cluster would be a recovery, which one dead node holds up.

## What no rule can do

This proved wrong, as the second run below may wait. Both now do, and the tests below pass: see [where a folder counts](../../decisions/where-a-folder-counts.md).

Let *all regions but one* move together, such as two of three, and return while the last is silent. Compare a run in which their processes merely stop for that long, and the last region is destroyed. Every running machine is the same in both. The second run must go on by itself, so the first does. The model finds the run, and none if a cell waits for every region (the rule `Lenient`), which makes one lost region and a restart need an order.

Nor can anything stop first machines that were only paused or cut off, and wake up together with no other region in reach.

## Tests

`moved_regions_test.go` in the simulation, the model `returning`, and `operator/two_regions_move_and_return.py`. `TestAllRegionsButOneServeNothingOldOnTheirReturn` and `operator/two_of_three_regions_move_and_return.py` are expected to fail.
