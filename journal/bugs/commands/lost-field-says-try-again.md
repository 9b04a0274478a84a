# A lost field said "try again" for ever

**Found by** a model, testing the store on real processes. After a [dispute](../storage/wrong-data-spread.md), a lost field of a large hash got `TRYAGAIN: the stored data is damaged, and is being mended`, while status was healthy. Nothing would mend it, and nothing said to delete the key.

**Cause.** Reading the marker in place of a member failed the whole transaction, as damage does.

**Fix.** The transaction tells the command's runner, which refuses with `ERR stored value is damaged`, as it does for a small value.

**That fix said it too soon,** as another model found. A replica whose own data was wrong gave the error between the patch and the dispute, for a value that all others had, and the manual then says to delete the key. Small values had always had that window. A marker now fails its transaction, and so gives `TRYAGAIN`, until a verdict has named it.

**Tests.** `TestALostFieldOfALargeHashIsAnError`, `TestAValueIsNotLostUntilTheRegionsAgreeThatItIs`, `storage/lost_field_says_try_again_for_ever.py` and `storage/sound_field_reads_as_lost.py`.
