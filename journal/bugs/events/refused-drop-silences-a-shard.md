# A refused `HS.FEED DROP` silenced a shard

A model found it, testing sends and feeds, with `test/faults/events/refused_drop_silences_a_shard.py`. On full disks a `DROP` got `DISKFULL`, and freed nothing. Readers then missed one shard's writes, with no `GAP`.

**Cause.** The order stopped the lanes' logging first, and deleted the streams afterwards. Only the first shard's catalogs could be written on full disks. The others' refusal was passed on as if nothing had been done.

**Fix.** The streams now go first, so a reader gets an error before it can miss anything. Any order that meets a half dropped feed finishes that, as its own catalog would stop the logging too. Catalogs, progress and the trimming or removal of a stream are written on full disks as well. An order that fails after its first write replies `UNKNOWN`. It costs nothing.

**Gateways of v0.7.0** still take the steps in the old order, and a lane cannot tell their catalog from a newer order's. Refusing their `DROP` would break programs that work. So the relay of the master catalog's shard reads that every 2 s while it has feeds, and removes the streams of any that is retired. The reader then gets its error. That costs one strong read in the whole cluster each time.

**Tests.** `TestAHalfDroppedFeedIsNotSilent` stops the order after each of its calls. `TestAFeedCanBeDroppedOnFullDisks` has the refusal, and `TestAFeedThatV070HasHalfDroppedIsNotSilent` the old order. All are in the simulation.
