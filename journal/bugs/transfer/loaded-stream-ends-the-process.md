# A malformed stream from `HS.LOAD` ended the process

A model found it, changing one byte in each of 18,000 records and pages before loading them. Only an admin can send those, and a backup's checksums would catch them. Of all kinds of value, only streams then made a command panic.

**Causes.** A group's row without a name was cut past its end, and `DUMP` gave a pending entry to a consumer that did not exist.

**Fix.** The first reads as a group without a name, and the second gives the error for a damaged value.

**Malformed replies.** A wrong count in a record of any kind still made replies announce more or fewer elements than they had, in 463 of the test's commands. A client would then hang, or take its next replies for elements. Each list in a reply is now parsed before it is given, and one that is miscounted becomes the error for a damaged value and undoes its command. That costs one more pass over its elements' headers. Checking a value as it is loaded was turned down, as its pages come in many writes.

**Test.** `TestNoLoadedRecordEndsTheProcess` in `internal/redis/command`.
