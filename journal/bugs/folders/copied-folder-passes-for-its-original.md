# A folder passed for the copy that had taken its place

Found by a model, testing [replaced folders](replaced-folder-passes-for-the-last.md) on real clusters.

## How it showed

Nodes were moved onto new disks by copying their folders, and confirmed writes there. They were then started on the originals, while the other holders of those writes lacked their folders too. Status said healthy, and confirmed balances were absent or old.

## Cause

A copy kept its original's id and stints, and was whole. So nobody recorded that the member had changed folders, and a machine of two regions counted one visit. After a change of `dir`, the marks that showed the loss were filed under the other path.

## Fix

A folder's *imprint* sums up the inode and the time of birth of its `log`, which no copy of files takes along. Each replica notes it as it catches up. One that finds another is on a copy. No mark vouches for it, and it is recorded before it serves:

| It comes in | Recorded by |
|---|---|
| Beside members that need no recovery | Those, as it takes a higher stint |
| Through a recovery | The other regions, as a member that is renewed and spared. So it has not forgotten, and a whole cluster moves onto copies without an order. |

The imprint is also part of what a machine of two regions notes. And a node that starts in another `dir` inherits the marks of its last one (`marks/inherit_linux.go`), which show what the folder lacks even if every node goes back at once.

## Cost

A start on a copy counts as a reboot, so a cell with two such members recovers from the other regions. `vouch` is refused beside a member that is new on a copy. A recovery that is interrupted just as it records copies may name them in status. So may two regions, if one is lost just as the other starts on copies. A file system that renumbers its inodes makes each mount look like a copy. A backup that is restored to a new `dir` without a reboot needs the same orders as one in the old. Three fields in format 5, of which one is up to 10 bytes in each replica's note.

## Tests

`copied_folders_test.go` in the simulation, `copies_linux_test.go` in `marks`, `operator/copied_folder_passes_for_its_original.py`, and `operator/copied_dir_changed_back.py`, also with `--all`. The model `forgetting` has the rules `CopyJoins` and `CopyFounds`. The simulation's own backups keep their imprint, like snapshots of a device.

## What failed

All on paper:

- Counting a copy as having forgotten. Every restore, and every move of a stopped cluster, would need an order.
- Reading the other folders' marks at every start. A folder that was given up can stay ahead for ever, so they are inherited once.
- Inheriting by the node's name alone. A cluster that is started from a backup on spare addresses would make the real one wait.

## What it missed

A clone of a whole device has its original's imprint. So has any copy on a system other than Linux, and an earlier release's folder has noted none. Nor does an imprint show that a copy is stale, or that every node has gone back to its original. [The machine now notes that](stale-folder-passes-for-the-last.md).

## Later

A copy now counts as having forgotten after all, unless `restore-folders` has given it a new founding: see [where a folder counts](../../decisions/where-a-folder-counts.md).
