# A folder passed for the copy that had taken its place

Found by a model, testing [replaced folders](bug-replaced-folder-passes-for-the-last.md) on real clusters.

## How it showed

Nodes were moved onto new disks by copying their folders, and confirmed writes there. They were then started on the originals, while the other holders of those writes lacked their folders too. Status said healthy, and confirmed balances were absent or old.

## Cause

A copy keeps its original's id and stints, so nobody records that the member has changed folders.

## Tests

`operator/copied_folder_passes_for_its_original.py` and `operator/copied_dir_changed_back.py` are expected to fail.
