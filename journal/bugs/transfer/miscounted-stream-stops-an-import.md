# A miscounted stream stopped the import of a file

**Found by** a model, trying what users of similar tools have reported.

**How it showed.** A file that Valkey loads was refused as malformed.

**Cause.** The reader required a stream's stored length to be the number of its entries.

**Fix.** It trusts the entries.

**Cost.** None.

**Test.** `TestAMiscountedStreamIsRead`, and `test/faults/field/miscounted_stream_stops_an_import.py`.
