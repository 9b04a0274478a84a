# Sending clients on from a drained node

## Problem

Any node answers any key, so a cluster client is never redirected, and keeps its first slot map. Once all the nodes in that map had been drained and stopped, a busy client confirmed no write in 10 s, and knew none of the new nodes.

## What makes each client ask again

From their sources, in the versions that `test/clients` runs:

| Client | Asks for a map |
|---|---|
| ioredis, rueidis | When a request meets a closed connection |
| redis-py | The same, for a plain command. A pipeline or transaction counts failures up to `reinitialize_steps`, from 0 each time, and a pipeline also asks when it cannot connect. |
| go-redis | When its map is 60 s old, or a plain command cannot connect |
| node-redis | When it has failed to reconnect for 5 s |

## Options

| Option | Verdict |
|---|---|
| `MOVED`, `CLUSTERDOWN` or `READONLY` | Clients answer them by resending pipelines, or a transaction without its `WATCH`. |
| Close a connection once all its requests are answered | This was my first plan. But pools replace a closed idle connection in silence. And "all answered" can be the middle of a pipeline that is still being sent, which go-redis and redis-py then send again from its start. |
| Stop listening | It locks out operators and standalone clients. |
| Push `SMIGRATED`, as Redis Enterprise does | go-redis and node-redis act on it. But node-redis then moves queued commands to another connection, away from their `WATCH`. Not tried. |
| **Close in place of running a pipeline's first request** | Nothing of that pipeline ran, and the client notices. |

The start of a pipeline shows only as a silence before it. A busy client leaves none, so the node keeps back the last byte of its replies until 300 ms have passed without a request. That needs no buffer. A client that stalls for longer than that between two requests of one pipeline is no worse off than at any lost connection.

go-redis and node-redis are left alone, since they would reconnect and learn nothing. They, and redis-py's pipelines, learn when the first drained node stops, which is why nodes are stopped one at a time. The first version of the test expected redis-py to learn from the drain whatever it was sending, and failed.

## Transactions alone

With one node killed, and clients that sent only watched transactions, go-redis and redis-py were still stuck after 40 s on their defaults. `ClusterStateReloadInterval` and `reinitialize_steps=1` mend the two.

I first took the other three to be well, as they recovered. But ioredis does so only if the death interrupts a request. Otherwise it sends that node's commands to random others, and a transaction whose watched key had changed went through. `slotsRefreshInterval` alone then left it stuck in 4 runs of 8: a refresh between `WATCH` and `EXEC` strands the watch on the old connection, where each later one gets `CROSSSLOT`. It has to keep a transaction to one node's client as well.
