# One stream of final entries

**The problem.** A backup, an export, an import from another cluster and a change feed all need the same thing: a shard as of one moment, and every write after that. None may hold a write up, and each must outlive the region that it reads from.

**What it is.** Package `stream` serves a snapshot with a cursor, and the applied entries after any cursor. A cursor is the last `lane.Point` in each lane. Every replica applies the same entries, so it is valid everywhere, and a replica can tell exactly whether it is of its own history. Format 6 puts the owner's date in each payload, for nine bytes an entry.

These choices were argued, and only the chosen ones built.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do entries come from? | A hook in `applyEntry` that fills a queue for each reader; or the lanes' own logs | The logs. They already keep recent entries in memory and find older ones on disk, for regions that lag. A queue would be a second copy with a second overflow rule, and would be empty after a restart. So the path of a write gains only the date. |
| What keeps the log? | A record in each cell's Raft log; a cursor in the lanes; always the whole budget; a message | A message to all twelve replicas, each second, kept in memory. A record reaches only one region. A cursor in the lanes makes an idle shard write for ever, so it would never come to rest for a dispute or a checkpoint. Keeping the whole budget costs every cluster its recycled segments. The price: a replica that restarts may trim before the next message, and the reader then turns to another. |
| Up to when is a reader complete? | Dated empty entries in idle lanes; the leader's freshness | Freshness, for the same reason. A follower asks its leader for a *watermark*, a date and a cursor, and passes on the latest that its reader has reached. |
| The cursor | `lane.Cursor`, as in session tokens; whole points | Points. Tokens hash their tenures to be short, and a reader has no such need. |

**A hold is weaker than a lagging region's claim.** It keeps entries only within `kept_log`, and less on a disk that is short of room. `Cell.retentionPoints` now lists both kinds.

**How it is checked.** `TestStreamsUnderFaults` has a reader of each shard, which changes node at random, follow the simulation's faults, and compares its digest with the replicas'. Two scripts check that a hold keeps the log in another region but not past the budget, and that a reader in a region that is cut off is never told that it is complete. Each fails if its rule is taken out. The script for holds at first did not: no log is trimmed before a checkpoint, and steady writes had put that off, so it now waits for one.
