# Erasing a bank dropped a table of the other

**Found** by a model, testing the store on real processes.

**How it showed.** One bit flipped in the last block of a table, and the node was restarted while it staged a copy, or switched to one. The table was gone with all its keys, nothing was logged, and the hole spread to every region.

**Cause.** Every table ended with the stamp, and so reached across both banks. Erasing one bank had Pebble cut each of them, and Pebble 2.1.7 takes a seek that fails there for "no keys". Damage was known only in memory, and a switch forgot it. The same cutting stopped a node whose damage was in a table's index, and left damaged tables with only a stamp, so that a replica copied its shard for ever.

**Fix.** No table has keys of both banks (`lsm/ingest.go`). A checkpoint is a table for each, ingested together; the stamp is the live bank's last key; merges end their tables at the border. An erasure drops whole tables.

- While tables of format 4 may have data of the bank that stays, the other is erased by a range deletion. The conversion of v0.3.0's store deletes a shard in that way too, and excises only what touches no table of another shard.
- Damage counts against the bank whose table has it. A stamp remembers it. A rebuild drops a staged copy that has any.
- A remembered fault of a file is forgotten after a whole clean pass of the scrub. Otherwise one passing error on each replica would have left no sound one, for good.

**Cost.** A second table for a checkpoint while a copy is staged. A conversion needs room for the old tables that reach into a shard too.

**Tests.** `TestASpoiledFileGivesTheRightDataOrDamage`, `TestNoMergeMakesATableOfBothBanks`, `TestDamageIsRememberedUntilItIsGone`, `TestAPassingErrorOfTheDiskCostsAConversionNothing`.

**What failed.** Range deletions alone never get rid of a damaged table, as no merge can read it. A Pebble for each bank would do, but a commit would no longer be one write, and every reader would have to hold its Pebble open. At first, a merge's late report of a table that was already dropped counted against the fresh copy.
