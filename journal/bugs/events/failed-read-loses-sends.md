# A failed read of a table lost confirmed sends

**Found** by a model, testing the store on real processes.

**How it showed.** 300 sends waited for a region that was down, 250 in a table and 50 in memory. The lead was handed over, and the new leader's reads failed with `ENOMEM` for two seconds. Only the last 50 ever ran, and nothing reported it. v0.7.0 does the same.

**Cause.** A scan merges the memtables with the tables. An error ended only the tables' cursor, so the scan went on through the memtables, and returned the error afterwards. The courier delivers what a failed scan has found, as it takes that for each sender's first sends. The receiver keeps only the last number, so the earlier ones then passed for repeats. `EIO` hid this, as a damaged replica has no courier.

**Fix.** A scan stops at its first error, so what it has visited has no key missing. Dropping a failed scan's findings would have mended only this caller, and let one unreadable block hold up the sends before it.

Two more errors were lost in the courier's scan. One in listing the fenced partitions was overwritten, so status could omit them until the lead moved. That scan is now repeated. And a scan that kept failing before its first send showed nowhere. It is now the shard's `send_trouble` after 5 s. None of this costs anything.

**The other callers** were read, and none has the mistake.

| Caller | After an error |
|---|---|
| Commands, `SCAN`, counts of keys, digests, erasures for feeds and for folders that were set aside | Drops what it found |
| Copies, merges, backups and conversions | Drops the chunk, and ends the transfer |
| Preloading, filters of absent members, gaps, and moves of history | Keeps and commits nothing |
| Expiry | Deletes nothing in that step |
| Vacant headers | Keeps only those that it had checked |
| The date of the last erasure | Takes any date as possible, and so purges |
| The census of garbage | Counts again, and may overestimate what is live |

**Tests.** `TestAScanVisitsNothingBeyondAFailedRead`, `TestNoSendOvertakesOneThatCannotBeRead`, `TestAScanIsRepeatedIfOnlyItsFencesCannotBeRead` and `events/failed_read_of_a_table_loses_sends.py`.
