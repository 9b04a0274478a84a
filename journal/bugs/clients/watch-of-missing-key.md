# `WATCH` of a missing key missed it being created and deleted

**Found by** a model's checker of recorded histories. The manual admitted it. A lock that others took and released between `WATCH` and `EXEC` went unnoticed, and so did whatever they changed under it.

**Cause.** A missing key has no version.

| Option | Verdict |
|---|---|
| A stamp of the last removal, in the header or for each slot | A write for every `DEL`, and one key's removal fails watches of all the others |
| Tombstones | A write for every `DEL`, and another to clear it |
| **The home remembers recent removals** | Chosen. It stores nothing. |

**Fix.** `WATCH` also returns the lane and the position at which it looked. The sequencer remembers, for a minute or two, the last entry that removed each key. If `WATCH` ran at the home, on top of the open entry, that entry is closed, so no later write shares the position.

A first form failed every watch across a move. But a new user's first write moves the partition, so plain use would have met that all the time. A handoff now says since when, in each lane, its partition has lost no key.

This replaces the connection's own check on what its reads had found, and a flag in every result.

**Cost.** Format 5: a position in a watch, and a vector in a handoff. Up to some 4 MB for a lane that removes 65,000 keys in two minutes. `EXEC` gives null for nothing if a missing key's watch spans a change of the home's leader, more removals than are remembered, or both a move and a removal of another key of its partition.

**Tests.** `internal/core/sequencer/removals_test.go`. Seeds now watch a set that comes and goes: without the check, 24 of 42 such seeds fail.

## Commands behind a `WATCH` were answered after 3.3 s

**Found by** models, with two regions dark. The connection's own check had to know which keys were missing, so every command waited for the `WATCH` ahead of it, and then had its 1.7 s afresh. That wait is gone. `EXEC` still needs the versions. If it has waited over a second for a `WATCH` that failed, the requests that came with it are refused, rather than wait as long one transaction after another. A batch is still only slowed.

**Tests.** `internal/redis/server/watch_test.go`.
