# Some answers take over 1.8 s

**Found by** a model's checker on real processes: just after all nodes had started at once, and 2 in 2 million under bulk loads. It is open.

**One cause is fixed.** A dear read waits up to 100 ms for a turn, and is then submitted. That wait was excused, so the read got a fresh 1.7 s. It now counts. This was found by reading, and is not known to be behind the checker's two. `TestAWaitInVainForATurnCountsAgainstTheRead` shows it.

**What is left.** A call's deadline is 1.7 s, and is kept by the node's own loop, which has 100 ms to notice and reply. A node that is short of processors misses that. Twelve that start together on one processor answered after up to 2.4 s, in three runs of three. On three processors, twelve took up to 1.98 s, and six 1.77. The checker's whole load on three processors had 61 late answers in 368,000, and 108 in 316,000. None was wrong.

**A wrong guess** was that the port opens while the log is still being applied. But those six answered in time from their first connection, and the latest answers came seconds after it.

**Not tried.** A timer outside the loop would need a processor just the same. An earlier deadline only moves the margin, and takes time from writes that go through another region.

**Test.** `clients/late_answers_after_a_power_off.py`, which is expected to fail.
