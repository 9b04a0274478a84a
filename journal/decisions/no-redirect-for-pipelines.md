# Clients that await their pipelines are not redirected

**The problem.** go-redis and rueidis send a redirected request again only when its whole pipeline has been answered. The node passed the other requests on, so it had to know where a pipeline ends, and nothing on the wire marks that. Its guesses (`redirect/pipeline.go`) left four bugs:

- A pipeline's write [landed behind its later ones](../bugs/clients/long-pipeline-forgets-its-redirect.md) on a slow link.
- A busy rueidis client was sent to a stopped node for 15 s.
- go-redis's unawaited writes [changed places](../bugs/clients/go-redis-async-writes-are-reordered.md).
- By reading, a `WATCH` could get a pipeline's `MOVED`, and its `EXEC` run unguarded once the lead had returned.

**The decision.** A client without the trait `SendsUnawaited` has its requests passed on. `redirect/pipeline.go` is gone, with the search for a pipeline's end.

## Options

| Option | Result |
|---|---|
| Give go-redis the rules of Node.js clients | [Tried earlier](../bugs/clients/go-redis-async-writes-are-reordered.md). It cures the order, and brings their waits and refusals to every program. |
| No `MOVED` for anybody | Tried earlier. ioredis then had 2 of 24,239 writes out of order at restarts, against 0 of 15,059. |
| `MOVED` for a lone read only | Not built. No read is known to be lone: `GET k` may be all that has arrived of `GET k`, `DEL k`. The `DEL` is passed on, and the `GET` is sent again and finds nothing. To redirect the `DEL` too is the old design. To hold it until the `GET` has run, by the ledger, stalls a pipeline for 1 s and then refuses the read. It would also stall rueidis's shared connection whenever another caller's request for that slot got to the new node first. |
| go-redis's `SMIGRATED` push | [Tried later](../bugs/clients/go-clients-keep-an-old-map.md). On its defaults, the cluster client ignores it. rueidis has nothing like it. |
| No `MOVED` for these clients, even from a drained node | Built. `TestClientsOutliveAllTheirNodes` passed, as its nodes stop in two steps. But `clients/drain_strands_phpredis.py` failed: "Can't communicate with any node in the cluster". |
| The same, but a drained node sends them away | **Chosen.** |

## A drained node

Most of these clients ask for a map only after a failure, and only of the nodes that they know. If all of those are drained and then stopped together, they are stranded. A node that has no replicas and is given none cannot lead until an operator adds it. So it can do what a leading node cannot: from one request on, it runs nothing more of that connection, and names one node for all of it. A pipeline is then a part that has run, and a rest that is sent again in order. The target passes on what it does not lead. A `WATCH` that gets this `MOVED` blocks its `EXEC`.

go-redis is left out, as its unawaited writes would change places, and its timer finds the new nodes within a minute. A program that knows only nodes which all stop within that minute is stranded, unless it was given a name that outlives them.

## Costs

The aim that these clients find a moved lead within 2 s on their defaults is **missed**. A stale map costs a hop for each request of the moved shards: for up to 60 s with go-redis, and with rueidis until a connection ends. A node that returns or is added gets none of their requests directly until then.

We did not measure the hop again. [Earlier](cluster-port.md), with two thirds of 400,000 operations a second taking it, the nodes used 1.8 times the processor time, and a write's p99 was 90 to 103 ms in place of 69 to 71.

A clean stop no longer turns go-redis before the node's port closes. In one run each of `TestPlannedStepsRepeatReorderAndUnguardNothing`, on a crowded host, its cluster client got "connection refused" 12, 2 and 30 times at three stops, and before never. rueidis got it 120, 18 and 205 times, and before 156, 0 and 0. Nothing ran twice or out of order. A stopping node could send clients away as a drained one does, but that would bring back go-redis's reordered writes.

With `ClusterStateReloadInterval` or `ShardsRefreshInterval` at 1 s, they follow within about that. The manual advises it, import and export set it, and `homestead bench` already asked each second. The Go client uses the port that takes every key, and so has no map.

An unknown library that routes each step of a transaction anew used to have its `WATCH` redirected to the primary. Now that is passed on, and its slot is kept only if it came to the primary. If such a library took a new map between `WATCH` and `EXEC`, it would run unguarded. We know none: ioredis and redis-py route so, and have rules of their own.

## Results

| Script in `clients/` | Before | After, in three runs |
|---|---|---|
| `go_redis_async_writes_are_reordered.py` | 14 of 22,220 out of order | 0 of 25,890, 25,035 and 21,925 |
| `slow_link_ends_a_pipelines_redirect.py` | 2 to 19 of 120,000 wrong, in some runs | 0 of 120,000 each time |
| `busy_rueidis_is_sent_to_a_stopped_node.py` | Failed | No write failed from 10 s after the stop |

The first is [not wholly cured](../bugs/clients/go-redis-async-writes-are-reordered.md#what-is-left).

**Tests.** `TestAClientThatAwaitsItsPipelinesIsNotRedirected`, `TestADrainedNodeSendsAllOfAConnectionsRequestsToOneNode` and `TestANodeIsDrainedOnlyOnceNoMapCanNameIt`.
