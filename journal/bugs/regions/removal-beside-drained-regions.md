# A removal beside drained regions never ended

**Found** by a model, testing changes of regions: `regions/removal_beside_drained_regions_never_ends.py`.

**Cause.** A region that was being removed ranked with the drained ones, by distance. If all the others were drained, it was the best owner of its own lane, and so was never barred.

**Fix.** It ranks after them.

**Test.** `TestARegionIsRemovedBesideDrainedOnes`.
