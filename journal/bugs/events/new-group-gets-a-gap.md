# A new group often got a gap before any change

**Found by** a model, testing the Go client. On a feed that was older than its `RETAIN`, 5 of 12 new groups ended at once with `ErrGap`, and again at each start.

**Cause.** Such a feed loses its oldest entries every second, and a new group begins at just those. The server fixed the group's place when it was created, so a trim before its first read was a gap. The client made that likelier. It could not tell whether its first batch was the earliest that was pending, so it threw the batch away and read it again, by when an entry had often gone.

**Fix.** A group that is placed at 0 stays at the oldest entry until its first delivery, for up to a minute. The client keeps its batch, and asks `XPENDING` whether anything comes before it.

**Rejected.** Trusting the first batch if no attempt has failed. A dead process's blocked read may take entries just after its successor has found none pending, and they would be handled out of order. `TestChangesThatADeadProcessTookLateComeFirst` guards that.

**Cost.** None: a read takes the place of a write.

**Tests.** `TestAGroupAtTheOldestEntryHasTimeForItsFirstRead`, `TestANewGroupHandlesChangesThatAreAboutToBeTrimmed` and `clients/new_go_consumer_gets_a_gap.py`.
