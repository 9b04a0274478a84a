# Idle leads that move put off giving up a header

**How it showed.** `TestExpensiveWriteAfterAMove` failed in one of three whole runs. It waited 90 s for an empty partition to give up its header. No answer was wrong.

**Causes.**

- The shard was idle, but its home's lead moved three times, the last for stalls of 6% against 0. Its leaders lasted 12, 45, 25 and 10 s, and a leader gives a header up only after 30 s without a use.
- A walk that met the header within those 30 s left it for the next walk. One walk of a lone shard has at least 17 steps.
- A step that had only waited for a processor made the walk rest for up to 30 s.

**Fix.** A lead through which nothing has passed for 3 s stays on a machine that stalls. The walk keeps up to 1,000 partitions that it met early, and gives each up when it is due, unless it is used first. A rest is at most twice the last.

A new leader still waits for 30 s. Less would take homes from users who were seen just before it began.

**Tests.** `TestIdleLeadsStayOnAMachineThatStalls` and `TestAHeaderIsGivenUpWithoutASecondWalk`.
