# An orderly stop gave another node's client `UNKNOWN`

**Found by** a model, testing links. A leader got a SIGTERM while a write that it had forwarded needed over half a second more.

**Cause.** A router sends to one leader at a time, so it could wait only that long for the last one.

**Fix.** It still turns to the new leader then. But a write that cannot be sent again stays with a former leader that is still heard, until its deadline. Only that connection's later calls on the partition wait for it (`router/turning.go`).

**Cost.** If such a write's end never becomes known, `UNKNOWN` comes at 1.7 s rather than after 0.5 s.

**Tests.** `TestAFormerLeadersSlowWriteHoldsUpOnlyItsOwnStream`. `TestFormerLeaderIsLeftACopyOfWhatIsGivenUpOn` demanded the early `UNKNOWN`, and now waits for the deadline.
