# An erasure by a slower clock was dated before the user's last send

A model suspected it by reading, and another showed it on real nodes. With one region's clocks 0.8 s fast, five users each made a send there, moved to another region, and were erased. The sends then failed, and all five users had a stream of failed sends again, with the values.

**Cause.** The tombstone took its date from the new home's clock. A failed send is recorded unless it is dated no later than that. A feed that is [told of erasures again](retold-erasure-hid-later-writes.md) makes the same comparison. With the clocks the other way round, a send from just after an erasure passed for an earlier one, and its failure lost its record.

**Fix.** The tombstone is no earlier than the latest date of any entry that the home has applied, which its relay already tracks. A home has applied all that the partition did elsewhere, after a move and after a takeover alike. That date counts for at most 2 s beyond the home's own, as no accepted clock is further ahead. And a send is dated after its sender's tombstone, as a feed's change is.

| Option | Against it |
|---|---|
| Take the date from the partition's counter of sends | It does nothing for feeds. |
| Allow 2 s in each comparison | A returning user's failed sends and changes would be dropped. |
| Date the handoff in the header | It needs a new format, and misses takeovers. |

**Cost.** A replica that has just started or been copied assumes the worst of the entries that it did not apply. So for 2 s its tombstones are up to 2 s ahead, and sends to those users fail for that much longer.

**Tests.** `TestAnErasureDividesAUsersSendsWhateverTheirHomesClocks`, `TestAnErasureThatIsToldAgainHidesAWriteFromAFasterClock` and `events/move_to_a_slow_clock_predates_an_erasure.py`.
