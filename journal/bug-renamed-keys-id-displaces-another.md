# Bug: the `ONCE` id of a renamed key displaced its user's own

**Found by** a model, testing [the import of `ONCE` ids](bug-import-from-homestead-forgets-once-ids.md).

**How it showed.** A checkout used one id for `wallet:{17}` and for the untagged `cart:17`. After an import with `--tag`, half of the repeated payments were told that their id had been used with other commands, which says that they had not run.

**Cause.** Both ids went to partition `17`. The first to arrive stays, and the order went by slot.

**Fix.** Ids that move to another partition are stored in a second pass. That reads the local copy twice.

**What is left.** The reply also stays under the key's old name, where an erasure of the user does not reach it, until the id expires. `import/tagged_import_hides_a_reply_from_erasure.py` shows that. Redacting that copy would also hide the replies of a tag with the same name. No cure has been tried.

**Tests.** `TestAnImportFromHomesteadTakesWaitingSendsAndOnceIDs`, and `import/renamed_keys_id_displaces_a_users_own.py`.
