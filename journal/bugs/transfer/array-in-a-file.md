# An array stopped the import of a file

**Found by** a model, testing import and export.

**How it showed.** One key of Redis 8.8's array type got the whole file refused, even with `--skip`.

**Cause.** The reader could not find the end of such a value.

**Fix.** It reads past one, and the check lists it. For a type that it has never heard of, the error advises importing from a server that has loaded the file.

**Cost.** None.

**Test.** `TestAnArrayInAFileIsPassedOver`, and `test/faults/import/array_in_a_file_cannot_be_skipped.py`.
