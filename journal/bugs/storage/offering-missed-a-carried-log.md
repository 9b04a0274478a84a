# A member withheld entries that it had carried forward

**Found by** a model, reading the code, and then shown in a unit test. It was not shown on real processes.

A recovering leader [asks a member for its whole log](../replication/outranked-tail.md) if it lacks the end of that. A member in a provisional generation also [carries its log forward](log-kept-for-ever.md), once its node has logged enough for other cells. If that happened during the canvass, the member left out all the entries that it had yet to send, on every later pass too, and the leader took it for canvassed. One of those may be the last copy of a confirmed write.

**Cause.** The member listed its entries' places once for the term. The carry moved them, the old segments were released, and an entry in a released segment is skipped.

**Fix.** The list follows the move. A read that was under way meanwhile is not answered, so the leader asks again.

**The same mistake** was in the answer to a member that mends its log. An entry that moved during the read was said to be missing. It is now read again. The other readers notice a short read, or do not run in the background.

**Cost.** Half a second for a canvass that a carry meets in a read.

**Rejected.** Letting the list keep its segments. A cell that stays in doubt would keep its node's whole log again.

**A wrong guess.** A read that fails for a moment skips nothing: any other error stops the node.

**Tests.** `TestAnOfferingFollowsALogThatIsCarriedForward` and `TestAnEntryThatIsCarriedDuringAReadIsStillFound`.
