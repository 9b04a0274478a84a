# Two nodes waited for each other, slot by slot

**How it showed.** On real nodes, ioredis's cluster client wrote for 12 users and awaited nothing, while each node of a region was paused in turn for 0.45 s. From then on, each connection had one refusal every 3 s and no other answer. Over a longer run, 95% of the writes were refused.

**Cause.** After [a lead has moved twice](leads-that-move-twice.md), two nodes may each hold requests that the other takes for earlier ones. Their patience began at 3 s and halved at each refusal, but it was kept for each slot. So a backlog for many users cost 6 s for each, and grew faster than it was refused. The seeded tests checked order, and never that a client recovers.

**Fix.** A connection's failures count for all its slots, until its input has run dry. And a node that has lost the slot again waits only 250 ms, so that it gives way before the primary does.

| The model, with 60 users and six moves | Before | After |
|---|---|---|
| Requests are still refused or late, after the last move | For over 19 s in 29 seeds of 100 | For at most 2.0 s in 600 |

On real nodes, a client is served again within some ten seconds of the last pause, and has refusals until then.

**Cost.** If a lead moves on while its first node has a backlog of over 250 ms, the second node's requests for those slots are refused, where they used to wait.

**Test.** `TestAClientGetsOverLeadsThatHaveMovedToAndFro`.
