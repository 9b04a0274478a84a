# A mend gave up after three seconds

**Found by** a model, testing logs on real processes. A bit flipped in one member's log, in an entry that a lagging member had. The later writes' other disks were lost. The first member was started 5 s before the second, and 100 confirmed balances went back to older values, with a healthy status.

**Cause.** A mend that had not moved for 3 s ended, and was left to the next rejoining. The replica was still in the same one when the other member came. They formed a generation from the shorter log, and the entries beyond the hole were dropped.

**Fix.** A mend has no timer. It notes which members have said that they lack its entry, and in which life. The replica accepts a bootstrap only if that covers all the other founders, and otherwise rejoins and mends. A silent member is no founder, so it holds up no more than it did.

Reading it showed a second loss: a hole that nobody could fill ended the mend, although an earlier one could be filled. It now turns to the earlier run.

**Cost.** A generation that a late member begins may have to form once more.

**Tests.** `TestMendWaitsForALateMember`, `TestMendFillsAHoleBeforeOneThatItCannot`.

**Rejected.** Only deleting the timer: a dead member would then keep a damaged one from recovering from the other regions.
