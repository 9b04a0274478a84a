# An import from Homestead forgot `ONCE` ids, and blamed writers for sends

**Found by** a model, testing imports.

**The problem.** A payment that was repeated under its `ONCE` id after an import ran twice. And without `--follow`, an import that had waited for a send then failed, saying that the source was being written to.

**The cause.** Ids are not keys, so no scan found them. The wait for sends came between the copy and the comparison.

**The fix.** After the comparison, the import captures the source as an export does, and stores its ids as a restore does. Without `--follow`, it also waits for sends before the copy.

At first a key that `--tag` renamed left its ids behind (`tagged_import_forgets_once_ids.py`). Now its new partition gets them too. The repeat names another key, so it is refused, and not answered.

A model that tested the fix broke it twice more. Ids kept the deadlines that the source's erasures had put off, so the cluster's next erasure missed their replies (`imported_reply_outlasts_an_erasure.py`). And one node that answered passed for a way to all shards, so an import through a firewall never finished (`import_through_one_node_never_finishes.py`).

**The cost.** One more reading of the source, during the cut-over, and room for it. Without `--follow`, about four seconds more.

**What is left.** Without the `admin` right on both sides, or a way to the source's nodes, it can only say that it has left the ids out. Refusing would stop imports that follow v0.7.0's manual.

**Test.** `TestAnImportFromHomesteadTakesWaitingSendsAndOnceIDs`.
