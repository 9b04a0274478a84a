# A feed crawled after its relay lost a disk

A model found it, testing feeds, with `test/faults/events/feed_crawls_after_a_lost_disk.py`. A feed that was 12 s behind gained 27 changes in two minutes, and ended in `GAP` once other writes had outgrown `kept_log`.

**Cause.** The rebuilt replica got the duty back, with a log that began too late. Another stepped in after 3 to 6 s, and stored its progress after one batch. It then took that for a sign that the one on duty was at work, and stopped.

**Fix.** A replica that has stepped in goes on for as long as it has a backlog, and no other has stored more progress.

The first attempt had it stop once another was ahead in any lane. That passed in the simulation, and still crawled in one of two real runs. The first guess was that two which step in together stop each other, so they now compare sums of positions. One run of three still stalled. Stored progress also covers the entry that stores it, so a replica was overtaken by its own. It now allows for that.

**Tests.** `TestAFeedKeepsItsSpeedIfItsRelayLosesItsLog` and `TestOneOfTwoPumpsGoesOnIfEachIsAheadInALane`.
