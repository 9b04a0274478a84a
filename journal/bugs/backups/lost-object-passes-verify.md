# A backup that had lost an object stepped back in time

**Found by** a model, testing backups, with `test/faults/restore/verify_misses_a_lost_object.py`.

**The problem.** Without its newest `copy`, or its last segment, a backup passed `verify`, and a restore wrote older values.

**The cause.** Nothing named either object. A generation without `copy` looked unfinished, and `head` followed the segments only once a minute.

**The fix.** The head is stored after every segment. A finished generation gets a receipt, in a folder of its own, so even the loss of the whole generation shows. `backup create` leaves another as it ends, because a slow second writer can put the head back. The default moment is refused if a shard's last writes cannot be read, and the error lists the moments that can.

Format 6 has no receipts. There, a newest generation that has all but its `copy`, and goes further than any other, counts as damaged. A head alone would not do, as one is stored while the copy is still being made.

**The cost.** A busy shard stores two objects every two seconds, and not one.

**What no reader can find.** In a backup that only v0.7.0 has written, nothing names the last minute's segments. Take two runs. In one, the last segment is stored and then lost. In the other, its writer is killed just before storing it, as happens whenever a cluster is lost. The bucket has the same bytes in both, and the second is sound. To refuse it would be to refuse every such backup, with no better moment to offer. The restore is exact for the earlier moment, which it prints. If the cluster still runs, the next backup stores those writes again, or takes a new copy.

**Tests.** `TestEveryListedMomentIsExactOrTheDamageIsNamed` and `TestAReceiptOutlastsASlowWriterAndTheWholeGeneration`.
