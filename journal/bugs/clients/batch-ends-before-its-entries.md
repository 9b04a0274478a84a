# A feed's batch could end before its own entries

A model found it by reading. It was not seen on real processes.

**Cause.** A stream that lags is handed to a reader of the log that may be further behind in some lane. The next change then set the open batch's end to that reader's place. The stream's cursor would not cover the batch's earlier entries, so a repeat would append them again.

**Fix.** The end also covers all that the stream has had from other readers.

**Test.** `TestABatchEndsAfterItsEntriesIfItsOutletJoinsAFollowerThatIsBehind`.
