# An entry of v0.5.0 outlived its handoff

**Found by** a model, as what was left of [the same bug](entry-outlives-its-handoff.md) in new entries. The cluster was stopped for an upgrade while Europe had a mover's write and not its handoff, and both American regions came back empty. Lane us-east hung, and the old write later overwrote 83 of 300 newer ones.

**Cause.** Format 4 names a handoff by a bare position, and its cells kept an entry without it. Any later entry at that position passed for the handoff.

**Fix.** An opening now shows that a later release wrote it, and a lane notes its first such. A bare handoff from there on is lost, so its follower waits no longer. In the rest of that lane's old entries, and those that follow them, replicas leave out each transaction whose partition's header is not in the lane by an old handoff. Those writes built on lost ones. All other users' writes stay (`lane/orphans.go`).

**Rejected.** Holding old entries to the new rule, as the orphan is already in the log, and may be final. Dropping whole entries, which many users share.

**Cost.** Two positions for each lane. After such a loss a replica reads headers as it applies those entries, and its node stops if one is damaged.

**Tests.** `lane/orphans_test.go`, `sequencer/orphans_test.go`, and `replication/old_entry_outlives_its_handoff.py` on real processes. The simulation and the model write only the present format, so neither meets this.
