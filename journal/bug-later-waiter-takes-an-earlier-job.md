# A later waiter with several keys can take an earlier one's job

**Open. Found by** a model, testing [the fix for waiters' order](bug-waiters-served-out-of-order.md). v0.7.0 has it too.

One client waits with `BLPOP urgent`, and a later one with `BLPOP urgent normal`. One transaction pushes to both keys. In 6 to 11 of 30 trials the later client gets the urgent job, and the first goes on waiting. No job is lost.

**Cause.** Each key's line calls one of them, and the later one's attempt names both keys.

**A cure,** not tried for lack of time, is to attempt only the keys whose lines have called the waiter.

**Test.** `clients/later_waiter_takes_an_earlier_ones_job.py`, which is expected to fail.
