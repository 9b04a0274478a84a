# A note that was replaced in its first boot kept its id, so an old snapshot passed

**Found by** a model, testing [the notes' checksums](flipped-bit-in-a-note.md). A write's four holders lost power, and three came back without their folders. The fourth had started once on a snapshot, with a damaged note, and that start had ended early. After its reboot the shard served the old balance with no order, and kept it when the folders returned.

**Cause.** A new note is named after the boot, so that one which can never be saved still lasts through restarts. In the boot that made the damaged one, its successor so got the same id, and lacked its entries.

**Fix.** The successor of a damaged, unreadable or empty note gets a random id. We overlooked the empty one at first.

**Cost.** Another model showed that a node with a damaged note now counts as moved at any start, and not only after a reboot. If that befalls two nodes in every region, a clean restart waits for `declare-lost`, which loses nothing. Notes that are deleted in any boot but their first did so already. `folders/damaged_notes_make_a_restart_need_an_order.py` is expected to fail.

**A deleted note** still got its id again in v0.8.0, as it cannot be told from one that was never saved. Now every new note that can be saved gets a random id. A node that can save none still takes the boot's, and the cache may become writable just afterwards. So such a note is written only with its first entry, which follows the sync of the marks' verdict on the folder.

That has a cost too. A node counts as moved once if it loses its cache between two starts of one boot, as a container without a volume for it does, or if it restarts with a cache for the first time. The supplied unit and manifests keep the cache.

Seven tests of `marks` failed with the random id. One asserted that a new container on one boot has not moved. The other six expected the id 1, and several that passed had become void, as they only asked for another. All now compare with the id that the folder really had.

**Tests.** `TestANoteThatIsReplacedInItsFirstBootGetsAnotherID`, `TestANoteThatIsSavedLateVouchesOnlyForAFolderThatHasServed`, and `folders/flipped_bit_in_a_note_lets_a_snapshot_pass.py --first-boot`, also with `--port --cleared`.
