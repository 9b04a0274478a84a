# A region that returned with a given-up history stopped all the others

Found by the simulation, when an unrelated change shifted its timing.

## How it showed

A shard was started empty, and one region's old folders then came back. Two replicas in each of the three serving regions stopped with `final entries conflict`.

## Cause

A replica stopped on any beacon with a higher final entry than its own. Which of two rival histories has the higher epoch in some lane is chance, and the returning cell sent beacons before it had recovered.

## Fix

A beacon says whether its cell is in doubt. Such a cell stops none that is not.

## Cost

A byte in each beacon, in format 5. A returning cell whose history is the higher in every lane is not stopped by beacons. If it then recovers, it still stops the others.

## Tests

The simulation's `TestAConflictStopsOnlyTheReplica`.
