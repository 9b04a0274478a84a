# An import from Homestead forgot `ONCE` ids, and blamed writers for sends

**Found by** a model, testing imports.

**The problem.** A payment that was repeated under its `ONCE` id after an import ran twice. And without `--follow`, an import that had waited for a send then failed, saying that the source was being written to.

**The cause.** Ids are not keys, so no scan found them. The wait for sends came between the copy and the comparison.

**The fix.** After the comparison, the import captures the source as an export does, and stores its ids as a restore does. Without `--follow`, it also waits for sends before the copy.

At first a key that `--tag` renamed left its ids behind (`tagged_import_forgets_once_ids.py`). Now its new partition gets them too. The repeat names another key, so it is refused, and not answered.

A model that tested the fix broke it twice more. Ids kept the deadlines that the source's erasures had put off, so the cluster's next erasure missed their replies (`imported_reply_outlasts_an_erasure.py`). And one node that answered passed for a way to all shards, so an import through a firewall never finished (`import_through_one_node_never_finishes.py`).

An import without the `admin` right on both sides, or without a way to the source's nodes, then still left the ids out with a warning, and exited with 0. The way was tried three times without a pause, so a brief cut at the cut-over was enough. Now it tries the rights and the way before it writes, and refuses. A way that fails later fails the import, which can be resumed. It is tried for four seconds. `--keys-only` is for an application without ids and sends.

**The cost.** One more reading of the source, during the cut-over, and room for it. Without `--follow`, about four seconds more. An import from Homestead that v0.7.0 ran with lesser rights, or through a gateway alone, now needs more rights, a way, or `--keys-only`. No command gives a lesser user the ids, and a source of v0.7.0 cannot be given one.

**Tests.** `TestAnImportFromHomesteadTakesWaitingSendsAndOnceIDs`, `TestOneNodeThatAnswersIsNoWayToAllShards`, `import/import_through_one_node_never_finishes.py` and `import/lesser_user_leaves_once_ids_behind.py`.
