# A stream in another region stopped an import from Homestead

**Found by** a model, testing import and export.

**How it showed.** The check failed on a stream of 36 MB, even with `--skip`.

**Cause.** A reply from another region may have only 32 MiB, and a stream could be read only whole.

**Fix.** [The same reader](import-of-a-large-stream.md) serves the source.

**Cost.** None.

**Test.** `TestAnImportFinishesWhatPassesItsCheck`, and `test/faults/import/distant_stream_stops_an_import.py`.
