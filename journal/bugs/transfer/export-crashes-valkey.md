# An exported stream crashed Valkey

**Found by** a model, testing import and export.

**How it showed.** Valkey took the payload of a stream with a value of 16,378 bytes, and aborted at the next `XRANGE`.

**Cause.** Older and newer servers end an item of that size with a different number of bytes. Homestead wrote the older form.

**Fix.** An export writes such a stream by `XADD`. `DUMP` refuses it, and says why. An import reads it in pieces.

**Cost.** Tools that rely on `DUMP` cannot copy such a stream out.

**Test.** `TestNoPayloadIsDumpedThatCrashesAServer`, `TestAStreamThatServersSerializeInTwoWaysMovesInAndOut`, and `test/faults/import/export_of_a_stream_crashes_valkey.py`.

**What did not work.** No bytes suit both: a string of that length has one encoding, and the wide form's last byte reads as the listpack's end.
