# A send of medium size blocked later ones

A model found it, testing sends. On links of 100 kB/s, a send of 240 kB neither ran nor failed, and others to its receiver waited behind it. Its attempts also failed 36 of 38 small writes of an unrelated user. A snapshot's key of that size did the same in the simulation.

**Cause.** Only a request of 256 KiB is refused as too large for its link. A smaller one just times out, and a timeout was never held against a step, as its home may be down.

**Fix.** A timeout is now followed by empty steps until one succeeds. After five such rounds and a minute, the send is recorded as failed, or the change goes without its value. An outage of any length is one round. The attempts also [back off](backlog-of-events-collapses-a-link.md).

**Cost.** A send of 16 KiB or more may be recorded as failed on a link that others keep nearly full for a minute.

**Tests.** `TestAMediumSendThatNeverCrossesItsLinkInTimeFails` and `TestASnapshotGetsPastAMediumKeyThatIsNeverConfirmedInTime` in `internal/lab/sim`, `TestAStepThatTimesOutGivesWayOnlyIfItsProbesSucceed` in `internal/core/outbox`, and `events/medium_send_blocks_later_sends.py`.
