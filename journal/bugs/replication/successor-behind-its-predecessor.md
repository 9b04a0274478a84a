# A successor was behind its predecessor

**How it showed.** An independent checker ran on real nodes of a crowded machine, with planned stops and drains in all regions. In one of some 80 stops, 0.2 s after the handover, a connection's `APPEND` was confirmed and its next `STRLEN` gave 0. Another's `HS.HOME` missed its own `HS.MOVE`. Both writes had been forwarded to far regions, and the former leader had confirmed them.

**Cause.** A former leader confirms its last calls as it applies their entries, and the next read goes to its successor. So a leader never told its followers of a commit that it had not applied. Then leaders began to [put off applying](../../decisions/one-round-a-beat.md) other regions' entries. Raft's entry counted as applied, though the lanes' entries in it had not reached the store. A busy successor could thus be up to a tick behind an idle predecessor. No release has this bug.

The simulation missed it, as most of its turns take no time. What a leader put off, it applied in the same turn.

**A wrong guess.** The first script had the former leader order the writes itself, and passed. A successor learns that those are final a whole commit before its followers can. Only a far region's entries come with that word in the same record.

**Fix.** The commit index that a leader sends stops short of the first entry of which it has put anything off.

| Other option | Why not |
|---|---|
| Put nothing off for the first two seconds of a lead | A paused predecessor may confirm later than that. |
| Have the router raise a floor for a former leader's answers, as for another region's | It needs a new field, and a round trip for each. |

**Cost.** A follower may hear of a commit up to a tick later. Only a former leader's callers wait for that.

**Test.** `TestASuccessorShowsAllThatItsPredecessorConfirms`, in which each of the successor's readings of its clock takes 10 µs.
