# One large key stopped a snapshot

A model found it, testing sends and feeds, with `test/faults/events/slow_link_stops_a_snapshot.py`. A hash of 5 MB was too large for the links. The shard's scan never got past it, and status said nothing.

**Cause.** Announcing a key logs all of it in one write. That was refused, and repeated for ever.

**Fix.** After a failure, a partition's keys are announced one at a time. The one that keeps being refused [goes as `omitted`](slow-link-stops-all-feeds.md). Each feed has a scan of its own, and status names the key that one waits for. Trimming and scrubbing a stream take smaller steps after such a refusal.

**Cost.** Each such key delays its shard's snapshot by up to ten seconds.

**Test.** `TestASnapshotGetsPastAKeyThatIsTooLargeForItsLink` in the simulation.
