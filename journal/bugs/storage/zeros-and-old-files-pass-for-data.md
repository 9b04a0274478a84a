# Zeros and old files passed for data

**Found** by a model, testing the store on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A copy left out `ONCE` ids, and payments were taken twice | A zeroed sector at the end of a block looked like padding, and only a start counted entries | Every sweep through a file counts them: the start, a copy and the scrub |
| Orders read as they were in a backup that had been copied over the folder | A history file's number came back, and its checksums covered only addresses | Each file has a salt. Lookups, salvages, copies and collections also compare with the hash in the pointer. |
| Balances read as nil after the same | Nothing tied a table's file to the manifest | Each start skips some 2⁴⁰ file numbers, at random, so names never come back. An earlier release's tables and files of `ONCE` ids are hashed at the first start. |

**Cost.** A hash for each value that is read by its pointer or copied. The first start after an upgrade reads all tables, and each later process reads those that are left once more. One flipped bit then costs such a table whole. A history file of format 4 has no salt, so it is never read by a list alone, or through the device's queue: each read takes a lookup in Pebble too.

**What no disk can show.** A backup that was copied over a folder *before* its upgrade, or in the case of `ONCE` ids before the checkpoint that follows. Those releases stored nothing but a table's size and bounds, and a file's number of ids, so two such files can be told apart by nothing on the disk.

Other replicas can. So data from before format 5 is not served until a [dispute](wrong-data-spread.md) has compared the regions' digests. That reads all data once more at such an upgrade. The first try opened the dispute as the folder opened, and the saved cluster that v0.5.0 left amid a merge then never came up: a dispute stops all copies, and no two regions could reach the same positions without one. It now opens once a leader finds all lanes fresh. A copy that is made before that also waits for the comparison.

**Tests.** `TestASpoiledFileGivesTheRightDataOrDamage`, `TestTheScrubFindsZerosThatLookLikePadding`, `TestNoTwoLivesGiveATableTheSameName`, `TestAnOldTableOfTheSameSizeIsNoticed`. `TestWrongDataOfAnEarlierVersionIsNoticedAtTheUpgrade` runs on a real cluster.

**What failed.** Sizes alone: two stores that had taken the same writes with other values had tables of the same size. A random padding still left one chance in 1,024. The long numbers at first gave names that did not begin with 0, and scripts that look for Pebble's `0*.sst` found nothing. They are now padded to 20 digits (`TestNamesOfTablesBeginWithZeroAndSortByAge`). Six digits are too few: a skip that fits in them would soon use them up, and names would often recur. Nor may a new store do without the skip, as an emptied folder's tables would have the names of its backup's.
