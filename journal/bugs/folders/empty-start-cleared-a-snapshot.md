# Without a note, a start on an empty folder let any snapshot pass

**Found by** a model, reading the rules for folders. It then showed it on real processes.

**How it showed.** No machine could keep its note, and none rebooted. A write's four holders started once without their volumes, and then on snapshots from before the write. The old balance was served. Going straight to the snapshots made the shard wait, as it should.

**Cause.** Until a reboot, the marks stand in for a missing note. But a replica that starts empty overwrites its mark, and the next folder had nothing to be compared with. A container whose cache goes with it, and whose `/dev/shm` does not, was as exposed.

**Fix.** A folder that meets such a mark has forgotten, unless the machine's note knows of the shard (`mayBeLatest`, in `group/mark.go`).

A model that tested this got the old balance again, by running `found` on the empty folders. The second founding's marks were not found at all, which passed for a reboot. Any slot that has been used and shows nothing now counts (`Overwritten`). To count an unused one too would make a power cut just after a node's first shift need an order.

**Cost.** On a machine without a note, the latest folder also counts as missing after such a start. One node just catches up. If it happens to two nodes in each of two regions, the shard waits for `declare-lost`, as it does when those reboot.

**Rejected.** Keeping the earlier mark beside the new one would spare that order. But the table's layout is shared with v0.7.0, so an upgrade and the way back would each void all marks.

**Tests.** `TestAStartOnAnEmptyFolderClearsNoSnapshot`, `TestAnotherFoundingClearsNoSnapshot`, and in `folders/`: `empty_start_lets_snapshots_pass.py` and `second_founding_lets_snapshots_pass.py`.
