# An erasure that was told again hid later writes from a feed

A model suspected it by reading, and a test showed it. A user was erased, came back and wrote. After a gap or an order, the feed gave those writes as `del` with `erased`.

**Cause.** A stream that may have missed erasures is told the shard's tombstones again, and hides each entry whose `time` is no later than its user's tombstone. The suspicion was a fast clock at the erasure. It takes none: a write in the erasure's own millisecond, as in the same transaction, was hidden too.

**Fix.** A change is dated at least a millisecond after its partition's tombstone. The tombstone is read only while the partition has an erasure's marker among its `ONCE` ids. That lasts a day beyond the erasure's date, and its absence is known from memory.

| Option | Against it |
|---|---|
| Read the tombstone for every change | A first write might wait for the disk. |
| The stream remembers the erasures that it has had | It needs a new field, and rows that outlive the scrub. It misses a write that arrives between an order and the telling. |

**Cost.** One lookup in memory for each change that a feed matches. `BenchmarkFeed/log` took 2.4 to 3.1 µs before and 2.2 to 3.0 after, in three runs each on a crowded host. After an erasure by a fast clock, `time` stands still until the date has caught up.

The opposite case, an erasure that is dated before an earlier write, [was fixed later](slow-clock-predates-an-erasure.md).

**Tests.** `TestAnErasureThatIsToldAgainHidesNoLaterWrite` and `events/retold_erasure_hides_a_later_write.py`.
