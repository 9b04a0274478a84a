# A stop on a full disk passed for a failed disk

**Found by** a model, testing full disks. A node that got SIGTERM exited with status 1, and logged that it could not go on safely. For that line the manual says to replace the disk.

**Cause.** A stop makes writes that wait for room fail, and any failed write was fatal.

**Fix.** The node still exits at once, which is as safe as a crash. If it was told to stop and only lacks room, it says that, and its status is 0.

**Test.** `storage/stop_on_a_full_disk.py`.
