# A bind mount hid a volume that was not mounted

**Found by** a model, testing [the check that `found` makes](found-beside-misplaced-folders.md). If every node saw its folder through a bind mount, as in a container, and the disks beneath were not mounted, `found` still worked. Confirmed keys then read as absent.

**Cause.** A node asked only whether its volume's path was a mount point, and there it always is.

**Fix.** The note also has the inode and the time of birth of what was mounted there. The folder beneath a mount point has others. A folder that was emptied on the same volume changes neither.

**Rejected.** The mount's root and device, from `/proc/self/mountinfo`. A reboot may change the device, and two disks have the same root.

**Cost.** A volume that was rightly replaced looks the same. So to found a cluster again on new disks in the old machines, the operator first deletes a note on each, which status names.

**Tests.** `TestAnotherMountDoesNotPassForTheVolume` and `operator/sandbox_hides_an_unmounted_volume.py`.
