# A drain ended when its region lost its disks

Found by a model, testing the operator's tools.

## How it showed

A region was drained, and its disks were replaced. It took its lanes back with no `undrain`.

## Cause

Only the region's own cells had the flag.

## Fix

The region's record in the directory has it too, and every region keeps that. A cell counts as drained if either says so.

## Cost

A byte in the record, in format 5. `drain` and `undrain` fail, and must be repeated, if the directory cannot be written. A region that an earlier release drained needs the order again to be covered.

## Tests

The simulation's `TestADrainOutlivesItsRegionsDisks`.
