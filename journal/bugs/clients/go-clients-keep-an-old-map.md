# On their defaults, go-redis and rueidis keep an old slot map

Open. It is the cost of [giving them no redirect](../../decisions/no-redirect-for-pipelines.md), and loses nothing.

**How it shows.** After a lead has moved, its requests take a hop: 37 of 200 reads did so 2 s after one node's first lead had returned. At a clean stop, go-redis's transactions get "connection refused" until something else has it ask for a map.

**Cause.** Each asks for a map after `MOVED` or a failed connection, and go-redis also once a minute. Its transactions do not count their failures.

| Option | Result |
|---|---|
| Push `SMIGRATED` to go-redis | **No cure.** A mock server sent release 9.24 ten such pushes. With `MaintNotificationsConfig` set, it fetched ten new maps. On its defaults, and as a `UniversalClient`, it fetched none: it opts in to the pushes, but its cluster client listens only if that field is set. A program that must set a field may as well set the interval. rueidis has no such push. |
| `MOVED` for all requests from a stop's start, as at a drain | Not built. It is safe only for awaited requests, and [go-redis's unawaited writes](go-redis-async-writes-are-reordered.md) look the same. |
| `MOVED` only inside `MULTI` | Not built. It would help only a program that sends a transaction before the ports close, about 0.1 s after the leads have moved. |
| Close a connection that takes hops | Not built. go-redis dials the same node again, and asks for no map. rueidis fails the writes that were under way. |
| Keep a stopping node's ports open until go-redis's timer has run | Not built. It is safe, but each stop would take over a minute, and a rolling restart of 1,000 nodes most of a day. The timer is also only looked at by a request, so an idle client would still meet the closed port. |

So we know no safe cure on the server's side. The manual has both clients ask for the map each second.

**Tests.** `TestGoClientsOnTheirDefaultsFindAMovedLead` and `TestACleanStopFailsNoTransactionOfGoRedis` are expected to fail. `TestClusterClientsGoStraightToLeaders` has the setting.
