# A folder that served while its cache was read-only was taken for an old one

Found by a model, testing [the roster](stale-folder-passes-for-the-last.md) on real clusters.

## How it showed

Two nodes in each of two regions got new disks, one at a time, while their caches could not be written. The caches were mended, and the power failed. Every shard waited for the folders that those nodes were on, until `declare-lost`. Nothing was lost.

## Cause

A node that could not write its roster had none at all, so its replicas took no shifts. A new folder kept shift 0, which was below what the roster still said of the disk before it.

## Fix

Such a node reads its roster, and takes shifts as any other does. It only does not save them. Without a cache its shifts follow the date. A read-only roster now also shows the stale folders that it knows of.

## Cost

None in speed or format. A node whose roster exists [now waits](read-only-note-needs-an-order.md) until it can be written, and catches up only then.

## What failed

On paper: letting shift 0 pass. A copy from before an upgrade has it too.

## Tests

`TestAFolderNeverGetsAheadOfARosterThatVouchesForIt`, and `operator/unwritable_cache_blames_the_last_folder.py`.
