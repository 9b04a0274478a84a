# A refused `HS.FEED DROP` silenced a shard

A model found it, testing sends and feeds, with `test/faults/events/refused_drop_silences_a_shard.py`. On full disks a `DROP` got `DISKFULL`, and freed nothing. Readers then missed one shard's writes, with no `GAP`.

**Cause.** The order stopped the lanes' logging first, and deleted the streams afterwards. Only the first shard's catalogs could be written on full disks. The others' refusal was passed on as if nothing had been done.

**Fix.** The streams now go first, so a reader gets an error before it can miss anything. Any order that meets a half dropped feed finishes that, as its own catalog would stop the logging too. Catalogs, progress and the trimming or removal of a stream are written on full disks as well. An order that fails after its first write replies `UNKNOWN`. It costs nothing.

**What is left.** A gateway of v0.7.0 still takes the steps in the old order.

**Tests.** `TestAHalfDroppedFeedIsNotSilent` stops the order after each of its calls. `TestAFeedCanBeDroppedOnFullDisks` has the refusal. Both are in the simulation.
