# A node deleted sound data before it had a copy

**Found** by a model, testing the store on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A flipped bit in a manifest left no table in the folder that was set aside | Pebble took it for the manifest's end, and deleted all later tables before the witness was compared | It is first opened only to read, as is a store of v0.3.0. The witness is synced. A table that is missing sets the folder aside, since the manifest may have lost the merge that replaced it. |
| Two failed calls of `stat` deleted a shard | Any error meant "exists", and the second folder to be set aside was deleted | The error fails the start, and both folders are kept |
| A passing `EMFILE` deleted a committed file of `ONCE` ids | The witness's error was returned after the commit was durable | It is only logged |
| One `EIO` set a sound shard aside | Any damage in an ingestion did, and any in opening | Only a table that cannot be cut does, and opening is tried twice |
| A store of v0.3.0 opened as empty | The error of its listing was dropped | It fails the start |

**Cost.** A start reads each manifest twice, and a checkpoint has one more sync. A missing table costs the replica its whole shard until a copy arrives, where it cost only that table's reads.

**Tests.** `TestAPassingErrorOfTheDiskLosesNothing`, `TestAPassingErrorOfTheDiskCostsAConversionNothing`, `TestASecondFolderThatIsSetAsideIsKeptToo`, `TestAnOldStoreWhoseManifestHasLostItsEndKeepsItsTables`, and the manifest's part of `TestASpoiledFileGivesTheRightDataOrDamage`.

**What failed.** Going on beside a missing table: Pebble then refuses to list any table, so neither the scrub nor the check of sizes could run.
