# A gateway ran a transaction whose WATCH was at a node that it could not hear

**How it showed.** A model's record of clients under faults had it in 2 of 10,113 tries. ioredis sent `WATCH` to a node, which crashed. Its next connection went to a gateway, where `EXEC` ran and overwrote a confirmed deposit. A cut link between the gateway and that node did the same, with no crash.

**Cause.** Each node holds the others' lists of `WATCH`es, but used one only once it had itself given up on that node. An asker that gave up first, and had no list of its own, took the remaining answers for the whole truth. A gateway never has such lists. The report blamed gateways alone, but a node beyond a cut link has none either, and failed the same test.

**Fix.** A question names the nodes that its sender does not hear, and the others answer for those from their lists. A round that misses a node which it did not name is asked again. So the first question after a failure takes one more round trip in the region, and later ones take none. Only the keys that are claimed count as lost, so one gateway's bad link does not have other partitions refused. The field is in format 8, so the fix is off until `finish-upgrade`.

**A second hole, found by reading.** A node listed a lost `WATCH` for 15 s, and then kept it alone. If that node crashed or was out of reach later, a late transaction ran. Now each node keeps the losses that it hears of for the whole hour, as it already did for a gateway's. That costs each node the memory of the region's losses. Past 65,536 it drops other processes' after 30 s, so its own last no shorter than before.

**Turned down, without a trial.**

| Option | Why not |
|---|---|
| Refuse each connection's first transaction while any node is silent | One dead node would have every new connection refused, for as long as it is listed. |
| Always judge by the other nodes' lists | Their ages are stale, so busy `WATCH`es at sound nodes would put transactions in doubt. |
| Send gateways the lists | A gateway that has just started, or is cut off from that node, still has none. |

**What remains.** A `WATCH` is answered once one other node knows of it. If the asker hears neither of the two, and a third node answers that missed the list, nobody can tell. That takes three failed links or nodes at once.

**Tests.** `TestAGatewayRefusesTheTransactionOfAWatchWhoseNodeOnlyItMisses`, `TestANodeRefusesTheTransactionOfAWatchBeyondACutLink` and `TestALostWatchOutlastsItsNodesLaterCrash`, each of which failed before, and `clients/gateway_misses_a_nodes_lost_watch.py`, also with `--link`.
