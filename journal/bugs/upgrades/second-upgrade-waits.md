# An upgrade waits after an earlier one was given up

Found by a model, testing [the roster](../folders/stale-folder-passes-for-the-last.md) on real clusters. The wait is right, and stays.

## How it showed

A cluster of v0.5.0 was backed up and upgraded. The backup was then restored, and v0.5.0 served from it. At the next upgrade every shard waited for the folders that its nodes `last served from`. After `declare-lost` in each region, 60 of 60 balances were the latest.

## Cause

The rosters have the first upgrade's shifts. v0.5.0 knows no roster, so its folders have shift 0.

## Why it stays

Compare a cluster that was upgraded, confirmed writes, and came up after a reboot on copies from before its upgrade. Its machines have the same rosters, and folders of format 4 with shift 0. That one must wait, or it serves old data.

Nothing sound tells the two apart. Files' times change with a copy. Later entries in a log show only that the old release ran there, as it would on a machine that booted an old image, and not that anybody gave up the upgraded folders' writes. Letting shift 0 pass, or dropping the roster at a conversion, would lose those silently.

Going back was a restore, and a restore needs its order. v0.5.0 could not ask for it, so the next upgrade does. [The manual](../../../docs/operating/upgrading.md) now has the step.

## Tests

`operator/second_upgrade_waits_for_folders.py` demands the wait, its reason in status, and every balance after the order. As first written it demanded that no order be needed. `TestAFolderDoesNotPassForItsClone` has folders without a shift that must not pass.
