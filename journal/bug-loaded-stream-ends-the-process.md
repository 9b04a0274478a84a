# A malformed stream from `HS.LOAD` ended the process

A model found it, changing one byte in each of 18,000 records and pages before loading them. Only an admin can send those, and a backup's checksums would catch them. Of all kinds of value, only streams then made a command panic.

**Causes.** A group's row without a name was cut past its end, and `DUMP` gave a pending entry to a consumer that did not exist.

**Fix.** The first reads as a group without a name, and the second gives the error for a damaged value. Commands on a malformed value may still give malformed replies.

**Test.** `TestNoLoadedRecordEndsTheProcess` in `internal/redis/command`.
