# A second dump.rdb deleted the first one's keys

**Found by** a model, testing import and export.

**How it showed.** An import was interrupted while it moved homes. That of another file with the same name passed for its resumption, deleted 20,000 keys, and exited with 0.

**Cause.** A file was known by its base name, and the state did not say that the verdict had been given.

**Fix.** A file is known by its SHA-256, and no key is deleted because a file lacks it. The verdict is synced to the state before it is printed. After that a resumption only moves homes, and does not dial the source.

**Cost.** The file is read once more. An earlier release's state file is refused.

**Test.** `TestAnImportTouchesOnlyItsOwn`, and `test/faults/import/second_dump_rdb_deletes_the_first.py`.
