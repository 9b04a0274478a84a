# A write without a date was in every earlier moment

**Found by** a model, testing clocks, with `test/faults/restore/undated_writes_join_earlier_moments.py`.

**The problem.** A restore to 15 seconds before a mistaken `DEL` included it.

**The cause.** A home that cannot tell the date gives its entries the date zero, which a reader took to be early.

**The fix.** Such a write lies between its lane's dated entries, and within its segment's dates. Earlier moments leave it out. Those in between are not listed, and are refused, unless they are within the second that the manual allows. A segment's name says that it has such writes.

Dating the entry from the last agreed date would narrow the gap. But a node that starts amid the doubt has none, and v0.7.0's backups need the reader's rule anyway.

**The cost.** In an idle lane that is backed up by command, the gap can reach from one run to the next. The bound after a write is its segment's date, which is too early if the segment was stored amid the doubt.

**Test.** `TestAWriteWithoutADateIsInNoEarlierMoment`.
