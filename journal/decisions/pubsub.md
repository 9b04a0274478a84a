# Pub/sub across regions

Socket.IO's adapters crashed, Celery's worker exited, and asynq could not cancel a job. A shop could not tell a browser in Europe that its order was paid in the US. The aims were a message that stands or falls with its write, order through moves and takeovers, and no cost while nobody uses it. Only the chosen options were built, and the rest argued.

## Between regions

| Option | Verdict |
|---|---|
| A broadcast of its own between nodes, as in a Valkey cluster | Quicker by a write's wait. But a message could outrun its write, or tell of one that is undone, and it would need its own relaying around cut links. |
| A stream for each channel | It stores what nobody wants kept, and a pattern could not find new channels. |
| **An event in the lane of the channel's partition** | Order, finality, `ONCE` and sends all come as they are. `publish` is 15 lines. A message costs what a write does: 4.0 cores for 50,000 a second, beside 4.1 for `SET`. |

## From the leader to a subscriber's process

The first sketch had leaders push to the nodes that had asked for a channel. That is state to rebuild at every change of leader, and a new leader would not know what the old one had sent.

Instead the process asks, with a cursor, by a survey that lingers as a blocked client's read does. So routing, leases, gateways and the way round a dead cell needed no change, and nor did any message's format. The answer passes the same check as a read, which is why a subscriber can read the write. Every replica keeps the last 10 s of messages, so the next leader serves the same cursor.

Requests name no channels. A filter would have to be sent with each, some 10 kB for 8,000 channels, or be kept by the leader. The price is that a process gets all of a shard's messages, so the traffic grows with the processes that have subscribers. With twelve, delivery added 2.7 cores at 50,000 a second, where Valkey's writes to the same sockets took about one. With hundreds, a filter is the next step.

A survey needs every lane to be fresh. A listener needs only one, or a dead region would hold up all messages until its takeover.

## When to close

A gap in the backlog, another branch of the data, 8 s of refusals and a split all close the shard's subscribers. A split could be survived by asking the new shard from its first entry, but splits are rare, and clients connect again. Each listener has its own table of channels. With one table, the new shard's listener would have given later messages to subscribers who had missed the first.

A subscriber gets no error before it is closed, and a `SUBSCRIBE` that cannot be served closes it too. Libraries subscribe again by themselves on a new connection, and do not after an error.

## Counts

A home knows of no subscriber, and a count in the command would change its `ONCE` digest. So a lone `PUBLISH` counts those of its own process, and one in a transaction replies 0.

## Tests and figures

`TestMessagesComeInOrderOrTheirListenerFails` appends each message to a list in the same transaction, and holds every listener to a run of that list under the simulation's faults and splits. Seeds 100 to 260 passed. With the check for a gap taken out, it failed within its eight fixed seeds. [The costs](../../docs/contributing/costs.md#pubsub) have the measurement. It has 18,000 connections, as a process there may open 20,000 files. 100,000 connections, and one channel with many subscribers, have not been timed.

I had expected Celery to need only pub/sub. It also waits on four queues in one `BRPOP`, so its keys need one tag.
