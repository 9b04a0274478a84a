# One flipped bit in a machine's note let an old snapshot pass

**Found by** a model, testing data folders on real clusters.

**How it showed.** A write's four holders lost power. Three came back without their folders, and the fourth on a snapshot of its data disk. Its note was the latest, but had one wrong bit. The shard served the old balance with no order, and kept it when the folders returned.

**Cause.** The note had no checksum. A line that did not parse was skipped, or taken for v0.7.0's, and a wrong digit was believed. The id still matched, so the note vouched for a folder that it knew too little about. The folder's `note-stamp` had the same fault: a wrong digit of its id let a note vouch that had been out of sight.

**Fix.** Each record of both files ends with a checksum of its text and its place, and the note's header counts the entries (`marks/records.go`). A damaged note counts as a lost one, so the folder counts as moved. Entries that can still be read go on counting against old folders. If such a note cannot be replaced, the node steps aside, as the next read might be right.

Once a note is converted, a power cut cannot pass for damage. No record crosses a sector, and a new entry has the whole file replaced. On a full disk the header is written last, and records beyond its count are ignored.

v0.7.0 and v0.6.0 still find their lines in the file. A file that they wrote is sound only if every line is just as they would write it.

| Rejected on paper | Why |
|---|---|
| One checksum for the file | A torn save would fail it, and a plain power cut would need an order. |
| No count | A file that is cut off between two records would be sound. |
| Write a new count in place | An earlier file that had just come back into sight would get the present stamp, and keep its old entries. |

**Cost.** A replica's first entry in a note costs two syncs instead of one. A node with a damaged note is checked against its peers, as after a move.

**What is left.** A note that v0.7.0 wrote last has no checksum until this release first starts. A digit that has changed in it by then, or a whole line that has gone, cannot be seen. Only distrusting all such notes would help, and every upgrade would then count as a move.

**The other small files,** by reading. `directory` and `founding` have checksums, and the folder's identity is checked against its labels. The marks have a checksum of `holders`, and without marks no replica is trusted anyway. Damage to `bucket-claim` or `bucket-owner` keeps objects from being deleted, unless it empties the file, which is then as if it were missing. A wrong address in `addresses` fails the handshake. A damaged note of a folder's whereabouts is no worse than a cleared cache: it only guards `found`, and vouches for nothing.

**Tests.** `TestADamagedNoteVouchesForNoFolder`, `TestAFlippedBitInAStampLetsNoEarlierNoteVouch`, `TestNotesOfEarlierReleasesCountUnlessALineIsDamaged` and `folders/flipped_bit_in_a_note_lets_a_snapshot_pass.py` fail without the fix. `TestATornSaveLeavesANoteSound` guards against false alarms.

## A note that is half converted

Another model found a bug in this fix. On a full disk, v0.7.0's note is converted in place, from its end. If only its last page finds room, which takes 64 replicas, or the power fails before the header is written, the file has old lines and new records. That now counts as damage. If whole regions then reboot, their sound folders wait for `declare-lost`. Nothing is lost, so we kept the fix. Growing the file with blank lines first, and accepting sound records behind v0.7.0's id, should cure it, and has not been tried. `folders/half_converted_note_needs_an_order.py` is expected to fail.
