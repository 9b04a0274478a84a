# A stream of Redis 6 never compared equal

**Found by** a model, testing import and export.

**How it showed.** Every import blamed writers, though there were none.

**Cause.** A pending entry that is gone is made by `XADD`, `XCLAIM` and `XDEL`. That sets the stream's greatest deleted ID, which Redis 6 lacks. Likewise `XCLAIM` lowers a delivery's time to the present.

**Fix.** A large stream without that ID gets the one that its pending entries imply. The import waits up to five seconds for a delivery's time, and the check lists a stream with a later one.

**Cost.** None.

**Test.** `TestAnImportFinishesWhatPassesItsCheck`, and `test/faults/import/stream_of_redis_6_never_compares_equal.py`.
