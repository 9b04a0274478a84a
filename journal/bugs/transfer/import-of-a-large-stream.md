# An import could not compare a large stream

**Found by** a model, trying what users of similar tools have reported.

**How it showed.** A stream of 70 MB passed the check and was copied, but the import could never finish.

**Cause.** The reader of keys that are too large for `DUMP` lacked streams.

**Fix.** It reads them by `XRANGE`, `XINFO` and `XPENDING`, and turns ages into dates by the time of the same transaction.

**Cost.** A large stream with over 25,000 groups, or consumers in a group, is listed by the check.

**Test.** `TestAnImportFinishesWhatPassesItsCheck`, and `test/faults/field/import_of_a_large_stream_fails.py`.

**What did not work.** Listing 25,000 groups was too much work for a strong read. It is now a local read that follows one.
