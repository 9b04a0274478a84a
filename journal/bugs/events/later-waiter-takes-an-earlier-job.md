# A later waiter with several keys took an earlier one's job

**Found by** a model, testing [the fix for waiters' order](waiters-served-out-of-order.md). v0.7.0 has it too.

One client waits with `BLPOP urgent`, and a later one with `BLPOP urgent normal`. One transaction pushes to both keys. In 6 to 11 of 30 trials the later client got the urgent job, and the first went on waiting. No job was lost.

**Cause.** Each key's line calls one of them, and the later one's attempt names both keys.

**Fix.** A waiter that is called first reads its other keys that have earlier waiters, and stands back while one of those has something. A line also calls no waiter beside an earlier one if its `COUNT` could take that one's share.

**Cost.** One local read for each such key, and 10 ms for a waiter that stands back.

**Turned down.** Attempting only the keys whose lines have called could pop from `normal` while `urgent` has a job to spare, which is a wrong answer.

**Tests.** `TestALaterWaiterLeavesAnEarlierOneItsJob` and `clients/later_waiter_takes_an_earlier_ones_job.py`.
