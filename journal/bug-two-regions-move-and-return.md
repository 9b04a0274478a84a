# Two regions that move and return serve old data

Found by a model, reading the fix for [replaced folders](bug-replaced-folder-passes-for-the-last.md), and shown in the simulation. It has not been run on real processes. It is open.

## How it shows

Two regions stop together, and start on other machines with copies of their folders. A write is confirmed there. Both then return to their first machines, which have not been rebooted, and to the folders on those, while no other region can be heard.

A read misses the write, and another write is confirmed in its place. Once a third region answers, a replica stops, as its final entries conflict. That follows even if no client wrote meanwhile.

Regions that move in turn serve nothing old: the folders that the second leaves behind know of the first one's recovery.

## Cause

A mark speaks only for its own machine. Each of the two cells finds its marks whole, and so goes on without a recovery. Only the other regions know that it has had one since, and two cells need nobody else for a lease or a write.

Nothing on those six machines differs from a run in which their processes merely stopped for that long. So any cure makes that run wait too.

## What failed

Marks were made to count only if some founder had been in an established generation since its process started. That took one more field in `Welcome`, and a cap on the founders' trust in `bootstrapOf`. Both requests were then refused, and the write was read once the other regions answered.

But then a region whose three processes restart waits for every other, as after a reboot, which is what marks are there to prevent. Of 60 scripts that were run, four failed: `TestStaggeredRebootWhileARegionIsDark`, `TestFounderThatMissedAnIntactBootstrapFormsAgain`, `TestNeedlessRebuildCostsAMemberItsMark` and `TestOneErasedRegionIsEnough`. The change was dropped.

## Left to try

Such a cell could stay provisional only until some cell that is not in doubt reports no later recovery of it. Each of those four scripts has a region that keeps running. A restart of the whole cluster would still become a recovery, which waits for every node. That changes the protocol, and has been neither written nor modelled.

## Tests

`TestTwoRegionsThatMovedTogetherServeNothingOldOnTheirReturn` is expected to fail. `TestTwoRegionsThatMovedInTurnServeNothingOldOnTheirReturn` passes.
