# Pub/sub across regions

Socket.IO's adapters crashed, Celery's worker exited, and asynq could not cancel a job. A shop could not tell a browser in Europe that its order was paid in the US. The aims were a message that stands or falls with its write, order through moves and takeovers, and no cost while nobody uses it. Only the chosen options were built, and the rest argued.

## Between regions

| Option | Verdict |
|---|---|
| A broadcast of its own between nodes, as in a Valkey cluster | Quicker by a write's wait. But a message could outrun its write, or tell of one that is undone, and it would need its own relaying around cut links. |
| A stream for each channel | It stores what nobody wants kept, and a pattern could not find new channels. |
| **An event in the lane of the channel's partition** | Order, finality, `ONCE` and sends all come as they are. `publish` is 15 lines. A message costs at least what a write does. |

At first a message's entry went to the two far regions with the next beacon, as any entry does. From us-west to eu-north, which is 90 ms one way, that gave a p50 of 151 ms and a p99 of 199, where a write's wait and the trip come to about 165. Now every region counts as waiting for such an entry, and the two are 96 and 105 ms. The far regions then commit in every round. So 50,000 messages a second take 3.3 cores for 2.8, and 7.3 for 5.2 with 100,000 subscribers (one run of each, in which `SET` took 2.0 and 2.4). No home knows whether a region has a subscriber, so it cannot choose.

## From the leader to a subscriber's process

The first sketch had leaders push to the nodes that had asked for a channel. That is state to rebuild at every change of leader, and a new leader would not know what the old one had sent.

Instead the process asks, with a cursor, by a survey that lingers as a blocked client's read does. So routing, leases, gateways and the way round a dead cell needed no change, and nor did any message's format. The answer passes the same check as a read, which is why a subscriber can read the write. Every replica keeps the last 10 s of messages, so the next leader serves the same cursor.

### Filtering at the leader

At first a process got all of a shard's messages. With 1,000 subscribers on twelve nodes, 400,000 messages made 4.8 million for 4,000 deliveries, and that grew with the processes.

| Option | Verdict |
|---|---|
| The leader keeps each process's channels | Exact, but state to rebuild at every change of leader. |
| **Each request has a Bloom filter of partitions** | Two bytes each. The shards sent 71,000 messages in that run, and 462,000 for 400,000 deliveries with 100,000 subscribers. A pattern that begins with a tag fits too. |

The hard part is a new channel while a request lingers under the old filter:

| Option | Verdict |
|---|---|
| Drop that request's answer, and ask again | A first message waits for it, and steady subscribing starves the listener. |
| Confirm at once, and ask again from the old cursor | The subscriber gets messages from up to 1.3 s before its `SUBSCRIBE`. |
| **Abandon it, and confirm after a request that is answered at once** | A `SUBSCRIBE` may take a round trip in its region. For 50 ms afterwards the listener takes everything, so a pipeline of them takes one, and at most 26 abandoned requests linger. 100,000 connections subscribed in 1.3 to 1.5 s, and on Valkey in 1.3. |

A leader also answers once it has passed over 1,000 messages or 256 KiB. Otherwise other channels' traffic could push a waiting cursor out of the backlog.

A survey needs every lane to be fresh. A listener needs only one, or a dead region would hold up all messages until its takeover.

## When to close

A gap in the backlog, another branch of the data, 8 s of refusals and a split all close the shard's subscribers. A split could be survived by asking the new shard from its first entry, but splits are rare, and clients connect again. Each listener has its own table of channels. With one table, the new shard's listener would have given later messages to subscribers who had missed the first.

A subscriber gets no error before it is closed, and a `SUBSCRIBE` that cannot be served closes it too. Libraries subscribe again by themselves on a new connection, and do not after an error.

## Counts

A home knows of no subscriber, and a count in the command would change its `ONCE` digest. So a lone `PUBLISH` counts those of its own process, and one in a transaction replies 0.

## Tests and figures

`TestMessagesComeInOrderOrTheirListenerFails` appends each message to a list in the same transaction, and holds every listener to a run of that list under the simulation's faults and splits. Seeds 100 to 260 passed. With the check for a gap taken out, it failed within its eight fixed seeds. [The costs](../../docs/contributing/costs.md#pubsub) have the measurement.

One channel with 1,000 subscribers on one node takes 3,500 to 4,100 messages a second through a node, a gateway or the cluster port, where Valkey took 1,200 to 1,800 (single runs, with 32 in flight). If a pattern matches too, messages are pushed singly, which gives 2,300 to 2,800. That was left: pushing each topic's run by itself would reorder them for a subscriber that has both.

I had expected Celery to need only pub/sub. It also waits on four queues in one `BRPOP`, so its keys need one tag.
