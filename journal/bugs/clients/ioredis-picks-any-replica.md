# After a restart, ioredis 5 sent each command to any node

**Found by** a model, testing clients on real processes, on their defaults. No release had the first of these.

| It showed as | Cause | Fix |
|---|---|---|
| Long after its node had restarted, an ioredis 5.11 or iovalkey client ran transactions unguarded, and writes out of order | A client that is idle when its primary closes drops it, asks for no map, and picks a replica at random for each command. Valkey would answer `MOVED`. Here they ran. | Before release 6.2, which asks, it is shown one replica. Once that closes too, it starts again from the nodes that it was given. |
| By reading: a busy one could be turned from that replica while it had requests there | It does ask for a map, 100 ms later, and that could name a third node | A node names itself to a host whose ioredis has said `READONLY` on a connection for data. That had [a bug of its own](ioredis-primary-flips.md). |
| A SIGTERM made iovalkey repeat `INCR`s | It sends no name, and so did not get [the wait](planned-stops-repeat-writes.md) that Node.js needs | Any connection that has written gets 3 s from its last reply to close. A nameless one that opens with a lower-case `info`, which is this library's check for readiness, counts as ioredis, and gets longer. |

**Turned down.** With no replica in the map, a client with one seed is stranded when that dies. `MOVED` for writes after `READONLY` lets newer writes overtake those that are being redirected, and standalone clients may say `READONLY` too.

**Cost.** With both its nodes down, such a client has only its seeds. A stop waits some seconds for a client that has just written, or that opened with `info`, and does not close.

**Left.** These releases send a request again 100 ms after its connection closed, and newer ones at once, on Valkey too. A first command that reaches the replica just as that answers for the map is not seen in time.

**Tests.** `TestAnIoredisThatWouldPickAnyReplicaIsShownOne`, `TestIoredisIsNotTurnedFromAReplicaThatItUses`, `TestAnIoredisWithoutANameIsKnownByItsOpening`, `TestAnyWriterGetsTimeToReadItsLastReply`, `clients/ioredis_idle_at_a_restart.py` and `clients/stop_repeats_iovalkey_writes.py`.

That map has since given way to [the cluster port](../../decisions/cluster-port.md), and its tests to `TestIoredisHasOneMasterAndRoutesByTheLeaders`.
