# One slow delivery throttled later sends

A model found it, testing [the backoff of sends](backlog-of-events-collapses-a-link.md). After a delivery of medium size had been slow, some 550 smaller ones went one at a time, on a link that was sound again.

**Cause.** Only quick deliveries ended a congestion, each by its share of the slow one's size. Meanwhile one was in flight, however small.

**Fix.** As many go at once as make up the slow one's size. A congestion also ends 5 s after its last pause.

**Cost.** None.

**Tests.** `TestOneSlowParcelThrottlesNeitherSmallerNorLaterOnes` in `internal/core/forward`, and `events/old_congestion_throttles_sound_sends.py`.
