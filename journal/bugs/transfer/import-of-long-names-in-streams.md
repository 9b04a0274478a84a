# Long names passed an import's check, and failed its copy

**Found by** a model, while fixing the import.

**How it showed.** A group with a name of over 1,024 bytes could not be written, even with `--skip`. By the code, nor could a large stream with a very long key.

**Cause.** The check did not know the first limit, and a piece's size left out the key that each of its commands repeats.

**Fix.** The check lists such a group, and pieces are cut by the size of their commands.

**Cost.** None.

**Test.** `TestAnImportFinishesWhatPassesItsCheck`.
