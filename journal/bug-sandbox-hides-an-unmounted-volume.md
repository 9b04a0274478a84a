# A bind mount hides a volume that is not mounted

**Open. Found by** a model, testing [the check that `found` makes](bug-found-beside-misplaced-folders.md). If every node sees its folder through a bind mount, as in a container, and the disks beneath are not mounted, `found` still works. Confirmed keys then read as absent.

**Cause.** A node asks only whether its volume's path is a mount point, and there it always is.

**Not yet tried.** The note could also have the mount's root, from `/proc/self/mountinfo`. That differs when only the folder beneath is bound. It may also differ for a volume that was rightly replaced.

**Test.** `operator/sandbox_hides_an_unmounted_volume.py`, which is expected to fail.
