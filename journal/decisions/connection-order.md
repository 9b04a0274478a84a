# A connection's order, across delays and detours

## Problem

Three faults had one cause: a call left its usual path, and what had kept the order there did not come along.

1. A gateway gave up on a write, and sent the next through another region. The first then reached its leader, seconds late, and ran. A call carried a *budget*, which began on arrival, so a delay on the way cost it nothing.
2. A gateway whose cell was down turned reads into strong ones, but let another region answer `SCAN` and `HS.HOME` from its own copy, which may be 1.2 s old.
3. A token that was ahead of every copy waited 250 ms, and went to the home, which never looked at it.

Scripts showed each. Random seeds had shown none: they never delayed a call between a router and a leader, sent no `SCAN`, and did not compare epochs. The choices below were made by argument, and checked by scripts that fail on the earlier code.

## A late write

| Option | Cost | Gap |
|---|---|---|
| A longer fence | Connections stall for longer | Any longer delay |
| Number each connection's writes, and have the home keep the highest | A stored row for each connection and partition, in twelve replicas | With no clock, no row can ever be dropped |
| Cancel the call at the leader | A round trip | The leader is just what cannot be reached |
| **A deadline on the receiver's clock** | A clock reading in announcements and outcomes | Rates must be within 3%, as between cells |

The translation errs early by 3% of the time from the reading to the deadline, so after a minute without a new one, every write would be refused. Announcements alone were not enough, since a busy route asks for none. Outcomes bring readings too: each of those from the host's goroutine, and one in sixteen of the reads that are answered on the spot.

Following the argument through found two more gaps, both with delays well inside the deadline:

- A write was given up on for the same cell's next leader, which needs no fence. The route then turned to another region, which does. Now every unknown write records the cells that may hold it, and the fence is judged when a later call is sent.
- A `ONCE` write was repeated through another cell, and the next write followed it at once. If the repeat was lost, the first copy could land last. Now the next waits for the repeat's answer.

The fence still stands for 750 ms past the deadline. That is no longer for a pause, but for a leader whose clock stood still.

## Another region's copy

| Option | Cost | Gap |
|---|---|---|
| Each connection keeps what it has seen, and sends it along | A vector for each connection and shard, merged at every read | A pool's other connections |
| Run them at the home | None for `HS.HOME` | A scan has a home in every lane |
| **The other cell first catches up with all that was final when the call arrived** | A beacon interval and a trip, on the detour only | None |

Freshness already says when a copy has caught up, so this took no new message. `SCAN` also ran beside its connection's earlier reads and later writes, and now runs alone.

## A token from the future

The same proof serves: a copy that has caught up since the call arrived, and is still short of the token, shows that no region has those entries. Writes and strong reads are checked at the home, against the end of its lane. On real processes a restored cluster refused a token in every region within 232 ms.

A bounded read promises not to wait for its token's writes, yet cannot tell a true token from a false one at once. It waits only if the token names entries that its cell has not even heard of, which a true token does only by travelling faster than replication.

Tokens hold positions alone, so a lane that grows past a lost position hides the loss. Adding epochs would catch more, but every cell would have to keep each epoch's end for ever, and a restored cluster picks the same epochs again. A new token key does the job, so we left it.
