# Folders from before an upgrade served old data beside an empty region

Found by a model, reading the [rule for an emptied region](../../decisions/where-a-folder-counts.md#all-regions-but-an-empty-one-return). It was a known issue of v0.7.0.

**How it showed.** Two regions of three moved on an order, and the upgrade was then finished. They later started on their first folders, while the third was without its own. Old data was served.

**Cause.** The wait for an emptied region's folders began with format 6, and no running node knew of that format.

**Fix.** The rule runs in every format.

**Cost.** A cluster in format 5 now also needs `declare-lost` in a region that has lost its disks, if all others restart together. So do the saved clusters of earlier releases in which one region has no data. Their tests allow that one order, and check all data as before.

**Test.** `TestFoldersFromBeforeAnUpgradeServeNothingOldBesideAnEmptiedRegion`.
