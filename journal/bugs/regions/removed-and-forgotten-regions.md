# Regions that were removed or forgotten

A second reading of [adding and removing regions](../../decisions/adding-and-removing-regions.md) found four faults before its release. Over 2,000 seeds had met none. Each has a script in `sim/forgotten_regions_test.go`, which failed at its first seed.

## A region that has kept serving need not know the latest

Recoveries and endorsements trusted any region that had not restarted, because every recovery asks every region. Removal ends that. A region that is cut off can be removed behind its back, and still runs.

- **Old disks recovered from it, and lost a write.** Of A, B and C, C is cut off and replaced by D. A and B then return on disks from before that, and hear C but not D. C had kept serving, so they did not ask D, which had the write. A recovery now asks the regions that it does not count unless *two* voters have kept serving. Each removal needs the word of all other regions, so of two that were removed, the second knows of the first.
- **It endorsed regions that had moved.** A and B agree to bar D, move to other machines, and recover there without D. Back on their first machines, they took D's word that nothing had happened, served an old value, and overwrote a confirmed write. They did know of the bar, as the removal needed that. So only a voter now endorses by itself, or spares a recovery its wait for missing folders.

Always asking every listed region would be simpler. But one that was described and not yet started would then hold up every recovery. The chosen rule costs that wait only when all regions but one have restarted.

The model could find neither: it has one change, and no endorsements.

## `declare-lost` did not fence a forgotten region

Regions on old disks wait for one that they no longer know to have been added, and status offers to declare it lost. The order raised the count of losses only for regions that had a lane. So when that region came back, it stopped with conflicting entries, instead of setting its data aside. The order now covers every listed region.

## Backups stopped

Followers write the backup, and only a leader knew that its region had been removed. The follower went on renewing its hold, with nothing to read, so no other region took over. In `operator/removed_region_keeps_running.py`, the backup had none of 100 writes that were 30 s old. The earlier script had stopped the removed nodes before it looked. No replica of a removed region now serves readers.

## Two more, from a third reading

- **A barred region could witness a `vouch`.** Some other region must record the generation, or a later recovery could choose a lower one, and be outranked by an old disk. A barred region may have been removed already, and then no recovery asks it. The witness must now be a voter. `TestABarredRegionIsNoWitnessToAVouch` shows the rule. No script goes on to the loss.
- **Two regions could be left.** A region that is being added counts toward the three that a removal must leave, but giving it up was never refused. It now is, if it is taking another's place. Refusing the first removal instead would let a dead region block both changes. A cluster that has only ever had two can still give up its third.
