# With `scaleReads`, ioredis read past its own write

**Found by** a model, testing [the map with one node](cluster-clients-lose-their-order.md) on real processes. No release had it, and no fault is needed.

**It showed** when a `SET` and a `GET` were sent together: 30 `GET`s of 30 found nothing.

**Cause.** The map named the other leaders as replicas, so that ioredis could ask them once its node had gone. `scaleReads` then sent reads to those, on other connections than the writes.

**Fix.** ioredis keeps the nodes of every claim in a map, but routes by the last. So the replicas come in a first claim, to slot 0, and a second gives every slot to the primary alone.

Showing them as primaries would send `HS.DO` to any of them. Leaving them out would strand the client when its node dies.

**Cost.** None.

**Left.** When a connection closes, ioredis sends its requests again, and then a read goes to any replica. That is what the option asks for, on Valkey too.

**Test.** `TestNoSlotOfIoredisHasAReplica`.

That map has since given way to [the cluster port](../../decisions/cluster-port.md), and its tests to `TestIoredisHasOneMasterAndRoutesByTheLeaders`.
