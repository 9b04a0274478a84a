# ioredis was turned from node to node for ever

**Found by** a model, testing [an earlier fix](ioredis-picks-any-replica.md) on real processes. No release had it.

**It showed** on a healthy cluster, in a cluster client that asks for the map on a timer, after one `PING` to each of its nodes or one restart. Its primary changed up to 18 times in 20 s. `WATCH` and `EXEC` went to different nodes, and deposits were overwritten.

**Cause.** A node named itself to a host whose ioredis had said `READONLY` there, taking that for a client that had fallen back on its replica. But ioredis says it on any connection to a replica, and so to the primary that it has just left, which then did the same.

**Fix.** A connection counts only for 2 s from the first key that it uses after `READONLY`, and only once. A busy client asks for the map 100 ms after its primary has closed. Otherwise all nodes give a host the same primary.

**Turned down.**

- Counting any connection that has lately used a key. A process without the timer can stay on its replica for good. That node would name itself to the host's other processes, and their primary would take them back, for ever.
- Undoing the earlier fix. In a rolling restart, a client on its defaults would be turned from the replica that has its requests to a node that has returned.
- Refusing the map in those 2 s. The client would be left with one node, and its seeds.

**Cost.** A load of a pointer for each request. A client that takes over 2 s to ask may be turned from its replica.

**Left.** A client with the timer can still be turned from a healthy node after a restart. It goes back to its first node when that leads again, as before. And it can be turned to and fro in the 2 s after another process on its host first uses the replica, which that may do long after the restart. One of two such runs had two turns and an unguarded transaction, against ten turns in 20 s before. A standalone ioredis with `readOnly` looks like such a process. Nothing shows which process is asking, or which node it uses. `TestAFreshFallbackTurnsNoOtherIoredis` is expected to fail.

**Tried: a map that lists nodes and claims no slot,** from mock nodes to ioredis 5.11. A client keeps its routes if its primary is among those listed. But a new client that gets it hangs in its first pipeline. And a client that has fallen back keeps its route to the node that it lost, and returns there as soon as any map lists that. After a crash the very next one may. That would turn clients on their defaults, to spare those with the timer, which would still be turned when their first node leads again. So it was not adopted.

**Tests.** `TestIoredisIsNotTurnedToAReplicaThatItDoesNotUse`, `TestAnOldFallbackTurnsNoOtherIoredis` and `clients/ioredis_primary_flips.py`. `TestIoredisIsNotTurnedFromAReplicaThatItUses` now uses a key, and showed that the first attempt missed plain reads.

**The end.** No map depends on other connections any more, and [one changes only after open transactions have had time to end](../../decisions/cluster-port.md). The Go tests above gave way to `TestAnOpenTransactionOutlastsATurnAndANewOneWaitsForIt`, `TestATransactionBeginsOnlyAtThePrimary` and `TestSlotMapsFollowALeadAfterADelay`. In `clients/ioredis_timer_turns_back.py`, three clients of six had run a transaction unguarded. Now none of nine did, in 16,000 transactions.
