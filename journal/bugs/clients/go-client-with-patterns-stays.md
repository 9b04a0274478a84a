# The Go client never left a cut-off region if its user had patterns

**Found by** a model, testing the Go client. Every request failed for as long as the cut lasted, though another region had taken the users over.

**Cause.** The client's probe read a key of its own. Such a user got `NOPERM` at once, which passed for health.

**Fix.** The probe is `INFO serving`, which every user may send, and which gives the verdicts of `/servingz` and `/servingz/anywhere`. All who ask a process at one time share its reads. A process of v0.7.0 has no such section, so it still gets the old probe, with the old fault.

**Cost.** A probe makes the node read up to 16 shards, where it read one. It also no longer gives a region up because that one shard is down.

**Tests.** `TestAUserWithPatternsLeavesACutOffRegion` and `clients/go_client_with_patterns_stays_in_a_cut_off_region.py`.
