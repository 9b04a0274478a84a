# Zeros and old files passed for data

**Found** by a model, testing the store on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A copy left out `ONCE` ids, and payments were taken twice | A zeroed sector at the end of a block looked like padding, and only a start counted entries | Every sweep through a file counts them: the start, a copy and the scrub |
| Orders read as they were in a backup that had been copied over the folder | A history file's number came back, and its checksums covered only addresses | Each file has a salt. Lookups, salvages, copies and collections also compare with the hash in the pointer. |
| Balances read as nil after the same | Nothing tied a table's file to the manifest | Its size is compared, and a random padding makes sizes differ |

**Cost.** A hash for each value that is read by its pointer or copied, and half a KiB for each table. A history file of format 4 has no salt, so it is never read by a list alone, or through the device's queue: each read takes a lookup in Pebble too.

**Left.** A table of the same shape has the same size once in 1,024 times, and more often if both are of format 4. Two files of `ONCE` ids of format 4 with the same name and number of entries cannot be told apart; those expire within 31 hours of an upgrade.

**Tests.** `TestASpoiledFileGivesTheRightDataOrDamage`, `TestTheScrubFindsZerosThatLookLikePadding`, `TestTablesOfTheSameShapeDifferInSize`.

**What failed.** Sizes alone: two stores that had taken the same writes with other values had tables of the same size.

**Open.** An old table of the same name and size: `TestAnOldTableOfTheSameSizeIsNoticed` is expected to fail.
