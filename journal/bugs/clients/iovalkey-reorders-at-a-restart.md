# A restart reorders iovalkey's unawaited writes

**Found by** a model, testing clients on real processes. In a rolling restart, a confirmed `RPUSH` landed behind one that was sent 110 ms later. This is open. ioredis 6.2 and node-redis pass.

**Cause.** A request that was on its way as the connection closed is sent again after 100 ms. Newer ones go to another node at once.

**On Valkey,** with two clients, and a primary and two replicas that restart in turn:

| Server | Each client sends | Overtaken, for each client |
|---|---|---|
| Homestead | 200 a second | 0 and 1 |
| Valkey, restarted by SIGTERM | The same | 349 and 344 |
| Valkey, after `CLUSTER FAILOVER` | The same | 0 and 0 |
| Valkey, after `CLUSTER FAILOVER` | 3,000 a second, in a copy of the script | 14 and 10 |

**Why a node cannot mend it.** The requests reach the next node in the wrong order, on one connection, and with no mark. The first node cannot close with none on its way, as the client does not wait for replies. If it ran those that came after its close, they would run twice. `MOVED` makes the gap shorter, but has it too, as the last row shows.

**Test.** `clients/restart_reorders_iovalkey_writes.py` is expected to fail, though some runs pass. It takes `--valkey`.
