# A following import deleted a hash whose field expired

**Found by** a model, testing import and export.

**How it showed.** After `HEXPIRE` it deleted 100 hashes, and said that the cluster had every change.

**Cause.** A key that could not be taken was turned into a missing one, and the list of such keys was read only after the cut-over.

**Fix.** Such a key's name is not touched. It is listed as it appears, and forgotten once mended. Without `--skip` it stops the cut-over, and the import can be resumed.

**Cost.** With `--skip` the cluster keeps an earlier copy, and the list says so.

**Test.** `TestAnImportTouchesOnlyItsOwn`, `TestAnImportFollowsRandomCommands`, and `test/faults/import/follow_deletes_a_hash_whose_field_expires.py`.

**On v0.7.0's program,** `TestAnImportFollowsRandomCommands` fails in all of four seeds. It stops at the verdicts: that release says that the cluster has every change, and only then that it has left keys out. Twelve fresh seeds pass on the fixed code.
