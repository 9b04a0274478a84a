# A write without a date was in every earlier moment

**Found by** a model, testing clocks, with `test/faults/restore/undated_writes_join_earlier_moments.py`.

**The problem.** A restore to 15 seconds before a mistaken `DEL` included it.

**The cause.** A home that cannot tell the date gives its entries the date zero, which a reader took to be early.

**The fix.** Such a write lies between its lane's dated entries, and within its segment's dates. Earlier moments leave it out. Those in between are not listed, and are refused, unless they are within the second that the manual allows. A segment's name says that it has such writes.

A step of 20 ms in a leader's clock was enough to open such a gap (`clock_step_backdates_a_write.py`). So after a small step, an entry gets the last agreed date, carried forward. That alone would not do, as a node that starts amid the doubt has none.

The first fix took a segment's own date for the later bound. The script then failed in one run of two, as a follower's date can stand still through the doubt. Such a segment now waits for the next known date, or if it is full takes that of a later one.

**The cost.** In an idle lane that is backed up by command, the gap can reach from one run to the next. If no segment follows one that v0.7.0 stored amid the doubt, the head's date is its bound, so the gap reaches to the generation's last second. If the latest moment of all shards falls in a gap, the default is refused, and `--at end` has those writes.

**Tests.** `TestAWriteWithoutADateIsInNoEarlierMoment`, `TestADateThatStoodStillIsNoBoundOnAWrite`, `TestAnEarlierReleasesLastUndatedWriteIsInNoEarlierMoment`, `TestWritesWithoutADateAreStoredWithTheNextThatIsKnown` and `TestAWriteIsDatedThroughASmallStepOnly`.
