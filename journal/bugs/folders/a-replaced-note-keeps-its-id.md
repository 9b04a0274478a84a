# A note that was replaced in its first boot kept its id, so an old snapshot passed

**Found by** a model, testing [the notes' checksums](flipped-bit-in-a-note.md). A write's four holders lost power, and three came back without their folders. The fourth had started once on a snapshot, with a damaged note, and that start had ended early. After its reboot the shard served the old balance with no order, and kept it when the folders returned.

**Cause.** A new note is named after the boot, so that one which can never be saved still lasts through restarts. In the boot that made the damaged one, its successor so got the same id, and lacked its entries.

**Fix.** The successor of a damaged, unreadable or empty note gets a random id. We overlooked the empty one at first.

**Cost.** Another model showed that a node with a damaged note now counts as moved at any start, and not only after a reboot. If that befalls two nodes in every region, a clean restart waits for `declare-lost`, which loses nothing. Notes that are deleted in any boot but their first did so already. `folders/damaged_notes_make_a_restart_need_an_order.py` is expected to fail.

**What is left.** A note that is deleted in its first boot still gets its id again, as it cannot be told from one that was never saved. A random id whenever the new note can be saved should cure that. But machines whose caches have just become writable would then all count as moved, and we had no time to try it.

**Tests.** `TestANoteThatIsReplacedInItsFirstBootGetsAnotherID` and `folders/flipped_bit_in_a_note_lets_a_snapshot_pass.py --first-boot`. With `--cleared`, that script is expected to fail.
