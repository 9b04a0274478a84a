# What libraries do that no server can prevent

**Found by** models, testing clients. These stay open, as [traps in the manual](../../../docs/using/clients.md#traps). Each was run against Valkey 9.1 as the control, with redis-py 7.4, ioredis 6.2, go-redis 9.24, redis-rb 4.8 and phpredis 5.3.7.

| The library | On Valkey | Why a server cannot help |
|---|---|---|
| Resends a write whose reply was lost | One `INCR`, through a proxy that drops the reply, gave 2 in go-redis, redis-py, ioredis and redis-rb | The resend has the bytes of a second `INCR`, on a new connection. Only an id tells them apart, which is `ONCE`. |
| Sends a transaction without its `WATCH` | ioredis, with its connection killed, and redis-py's cluster client with `reinitialize_steps=1`, after a failover: `EXEC` passed over a changed key | The new connection carries a plain `MULTI`, which is a valid request. The node that knew of the `WATCH` is dead. |
| Closes its sound connections when one breaks | redis-py's asyncio cluster client overwrote a deposit, after another task's pipeline had met a broken connection (`clients/asyncio_drops_its_watch.py --valkey`) | The server sees one connection end, and a plain `MULTI` on a new one. A program that gave a transaction up sends the same. |
| Sends a `DEL` after the write that followed it | node-redis 6.4's cluster client lost 20 carts of 20, with no fault (`clients/node_redis_sends_del_late.py --valkey`) | It takes more turns to route a command that it may split, so the requests arrive in the wrong order. |
| Never refreshes its map if it sends only transactions | redis-py got `ConnectionError` six times of six, 8 s after a primary was killed | It speaks only to the dead node. go-redis does the same for a minute, and with a paused one. |
| Leaves `keyPrefix` off a command that it does not know | ioredis sent `SET p:k` and then `DELIFEQ k` | The prefix is never sent, so [only some guards](guard-misses-the-prefix.md) give it away. |
| Gives `false` for an error | phpredis's `GET` of a list did | Any error that it throws on makes other clients resend, and it sends no name to be known by. |
| Hangs on an error from `EXEC` | phpredis waited out its timeout when memory ran out between `SET` and `EXEC` | The same: a null in place of the error would hide `ABORTED` and `UNKNOWN` from every client without a name. An array of errors, one for each command, would tell them that the transaction had run. |

A drain does not [move phpredis's cluster client](clients-keep-to-a-dead-node.md) either.

**What could be mended.** [Planned stops](planned-stops-repeat-writes.md) no longer set any of this off. ioredis no longer sends `WATCH` and `EXEC` to different nodes after an earlier death. rueidis is known by its tracking as well as its name (`TestRueidisIsKnownUnderAnotherName`). A drain or a stop withholds no byte from valkey-glide, which was not run.

**Tests.** `TestAWriteWhoseReplyIsLostRunsOnce`, `clients/asyncio_drops_its_watch.py` and `clients/phpredis_misreads_exec.py`, which are expected to fail.

**Later.** The two rows on `WATCH` were wrong to say that a server cannot help. It can [remember a `WATCH` that was lost](ioredis-runs-unguarded-at-a-stop.md), and refuse both kinds of program. `asyncio_drops_its_watch.py` now passes.
