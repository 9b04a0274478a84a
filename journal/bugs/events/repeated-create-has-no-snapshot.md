# A repeated `HS.FEED CREATE` had no snapshot

A model found it, testing sends and feeds, with `test/faults/events/repeated_create_has_no_snapshot.py`. A node died early in a `CREATE`, another feed was created, and the first order was repeated. Its feed was `ready`, with none of the 1,000 old keys.

**Cause.** The second order gave the lanes the whole catalog, with the first feed, whose streams were not open. An append took such a stream for a dropped one, and succeeded.

**Fix.** Dropping a stream leaves its feed's ID in the stream's partition. So an append can tell the two cases apart, and opens a stream that was never dropped. The same note keeps a `CREATE` that a `DROP` has overtaken from leaving streams behind. `INFO` says `ready` only once every stream is open. A `CREATE` undoes itself only for a key that is taken, and only by its feed's ID.

**Not taken.** A mark in the catalog would need a new format, and an older gateway's orders would not set it. Refusing the append would hold the shard's log until somebody repeated the order.

**Cost.** About 30 bytes stay for each stream that was ever dropped.

**Tests.** `TestAReadyFeedHasEveryWriteWhateverBefellItsOrders` interrupts, repeats and nests orders at random. If an append takes an unopened stream for a dropped one again, it finds the loss in 1 of its first 12 seeds. `TestACreateThatADropOvertakesLeavesNoStream` has the race. Both are in the simulation.
