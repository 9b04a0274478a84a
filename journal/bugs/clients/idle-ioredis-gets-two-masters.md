# After a node's stop, an idle ioredis sent two writes to two nodes

**Found by** `TestPlannedStepsRepeatReorderAndUnguardNothing -every-step`, once, on a very crowded host. After a restart under idle clients, the first of two unawaited `RPUSH`es of ioredis's cluster client ran behind the second. It is not fixed. Valkey Cluster does the same after a planned failover.

## Cause

1. A node stops while the client is idle. ioredis drops the connection and keeps its map, which still names that node.
2. It sends each command for such a slot to a random master. That is harmless while it is [shown only one](../../decisions/cluster-port.md), which passes them on. So the map may stay out of date for long, also after the node has returned.
3. Some request gets `MOVED` to a third node. ioredis makes the target of any `MOVED` a master, and corrects only that request's range of slots.
4. Until its next map arrives, it has two masters. Two writes for the stopped node's other slots may go one to each, and nothing tells the nodes which was first.

That took 6 and 20 ms in two traces. It takes no second move of a lead, and neither write is redirected or sent again.

## How it was shown

The test's idle step was run in a loop on two cores, with only ioredis's cluster clients. They logged the connection of each write.

| The load starts | Build | Clients | Restarts | Pairs out of order |
|---|---|---|---|---|
| Once the node leads again, as in the test | 98eb3f376, which had failed | 4 | 24 | 0 |
| | 242b95fe7 | 4 | 23 | 1 |
| | The same, with bulk loads | 8 | 13 | 0 |
| As soon as the node is ready | 98eb3f376 | 8 | 26 | 18 |
| | 242b95fe7 | 8 | 11 | 10 |

In all 29, the client had sent the two writes to different nodes, while it had two masters and its map named a node that it had dropped.

`clients/idle_ioredis_gets_two_masters.py` aims at that moment. These are one run each.

| | Pairs | Sent to two nodes | Out of order | Of those, sent to one node |
|---|---|---|---|---|
| Valkey Cluster, with three primaries | 1,600 | 130 | 66 | 0 |
| Before quick handovers and [shared patience](two-nodes-wait-for-each-other.md) | 1,400 | 60 | 31 | 0 |
| 98eb3f376 | 1,500 | 58 | 27 | 0 |
| 242b95fe7 | 1,100 | 29 | 15 | 0 |

With `--control`, neither store has any. Valkey's moment is another: it lasts from the client's first command until its first `MOVED`, which there corrects all of the node's slots. An earlier script that wrote only after the `MOVED` had 0 of 800 on Valkey, and 27 of 800 here.

## What is not known

The first failure left no trace of the client, so this is its likely cause and not a proven one. The nodes' logs fit it:

- The write's shard was the restarted node's. Its lead left at the stop and came back 8.4 s later, both before the load began, and did not move again in that step.
- By the cluster's id and ports, the client's one master was the second node.
- The restarted node's other shard stayed with the first node for 0.24 s after the load could begin. A `WATCH` on it could then have got `MOVED` to that third node, and two of the twelve watched users are in it.
- No write of that client ended as unknown in that step, which [the router's fault](../replication/a-held-call-was-overtaken.md) in that build needed.

## Options

| Option | Why not |
|---|---|
| `MOVED` to the one master itself | By its source, ioredis 6.2 then closes that connection, with whatever is under way on it. |
| No `MOVED` for ioredis | A `WATCH` must begin at the primary, and the client would never fetch a map. |
| `CLUSTERDOWN` in place of a connection's first `MOVED` | It cures this, but gives worse answers: see below. |

### `CLUSTERDOWN`

ioredis then fetches a map without gaining a master. But it sends the request again only 100 ms later, and to the master that refused it. This was built as "Try CLUSTERDOWN in place of ioredis's first MOVED", and taken out in the next commit. Each figure is one run, in which the client's map named a stopped node.

| | `MOVED` | `CLUSTERDOWN` | With [the rules that keep a redirected request's place](../../decisions/redirects-keep-their-place.md) |
|---|---|---|---|
| Pairs out of order in the script, of 1,600 | 39 | 0 | 0 |
| An unawaited `GET` sees a `SET` that was sent 20 ms after it | 0 of 10 | 10 of 10 | 10 of 10 |
| An unawaited `WATCH` lands behind its `GET`, so that the transaction misses a rival's write | 0 of 10 | 10 of 10 | 10 of 10 |
| The slowest of those 20 callers | 87 ms | 165 ms | 1,023 ms |

Those rules hold a connection's later requests until the redirected one has run elsewhere. Here it returns on the same connection, behind the held ones, so holding cannot work. The node would have to send them all back too, and keep their order while the new map turns later ones to a third node. A `WATCH` would still need its `MOVED` afterwards, and the master cannot see when the map has come, as the client asks any node for it. That would trade a gap of milliseconds for a guess at a time, so the trap stays.

## The test

The idle step failed in this way once in 292 such steps of a client. Its sender now reports a write if all of these hold:

- The next command for its key, sent in the same turn of the event loop, went to another node.
- The client had several masters then.
- Its map gave that slot to a node which it had dropped while nothing was under way.

Only those two writes may then change places, and the log counts them. They must still run once each. `TestAnAuditExcusesOnlyAPairThatWentToTwoMasters` checks that every other order fails. The script is this trap's own test, and is expected to fail.

To check it, eight clients began their load as soon as the node was ready, through 15 restarts. The test reported 75 such commands, and passed. With the excuse taken out, a second run failed with 17 lists out of order. An unchanged run with `-every-step` passed, and reported none.
