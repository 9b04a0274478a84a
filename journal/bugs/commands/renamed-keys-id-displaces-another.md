# Bug: the `ONCE` id of a renamed key displaced its user's own

**Found by** a model, testing [the import of `ONCE` ids](../transfer/import-from-homestead-forgets-once-ids.md).

**How it showed.** A checkout used one id for `wallet:{17}` and for the untagged `cart:17`. After an import with `--tag`, half of the repeated payments were told that their id had been used with other commands, which says that they had not run.

**Cause.** Both ids went to partition `17`. The first to arrive stays, and the order went by slot.

**Fix.** Ids that move to another partition are stored in a second pass. That reads the local copy twice.

**The reply outlasted an erasure.** It also stayed under the key's old name, where no erasure of the user reached it (`import/tagged_import_hides_a_reply_from_erasure.py`). Redacting every such copy would have hidden the replies of a tag with the same name, as `{cart:17}:items` has. So the reply stays only if keys with that tag do, which an erasure of the user must name anyway. The moved copy never has the reply. It keeps the digest of its commands, or another use of the id in that partition would be told that it had run.

**Cost.** If all of such a tag's keys have been deleted, a repeat gets `ERASED` in place of its reply.

**Tests.** `TestAnImportFromHomesteadTakesWaitingSendsAndOnceIDs`, and `import/renamed_keys_id_displaces_a_users_own.py`.
