# Sending cluster clients straight to leaders

## Problem

v0.6.0 showed most cluster clients one node for all slots. It had to: they count on `MOVED` and `CROSSSLOT`, and their connections look like those of standalone clients, which must get neither. That had three costs.

- Two thirds of requests took a hop. At 400,000 operations a second that took 1.8 times the processor time, and a write's p99 was 90 to 103 ms in place of 69 to 71. The load generator sent no name, and so never met this.
- The node was chosen by the library's name and by what other connections were doing. [Nameless clients](../bugs/clients/cluster-clients-lose-their-order.md) were missed, and [ioredis was turned](../bugs/clients/ioredis-primary-flips.md) amid transactions.
- [Each map was worked out anew](../bugs/clients/slot-maps-unseat-a-node.md), with the host stopped.

## Options

| | Gains | Why not |
|---|---|---|
| Each node names only itself | No rule by name, and no turn but at a failure | Keeps the hop. It is what a cluster without the new port gets. |
| Leaders on the old port, with no redirects | No new port | `DEL a b` passes its neighbours, and maps go stale for good |
| A second port that is exactly Valkey Cluster | Simple | Valkey's hazards at a failover would come with every move of a lead, and those are routine here |
| **A second port that passes calls on, and redirects only where that is safe** | | |

These were chosen by reading five libraries' code. Only the last was built.

## What the libraries do with a redirect

| Library | Does | So |
|---|---|---|
| ioredis, node-redis | Resend the request, while their callers go on sending | Only a request with no other of its partition near it is redirected. The node waits for the connection's calls to end, listens for 20 ms, and searches the unread input for the partition's name. Later requests for that slot are redirected too. |
| The same | Change route for all slots at once, with requests under way | The new primary holds a connection's first request for that shard for 500 ms |
| ioredis, redis-py | Route `WATCH` and `EXEC` separately | Only one node begins their transactions. Maps lag the lead by 0.7 s, and meanwhile new ones wait. |
| go-redis, rueidis, node-redis | Keep a transaction on its connection. The last two give `MOVED` to the application there, and go-redis follows it without a new map. | Their transactions are passed on |
| redis-py with asyncio | Closes every connection at each fifth `MOVED`. A write holds its connection for 60 ms, so a busy client would repeat several. | It is never redirected. It has the blocking client's name, but sends its version without awaiting the reply to that, which the node sees by holding the reply for 20 ms. |
| node-redis | Destroys its connection to a node that a map leaves out | A node lists itself to it, in a claim that is overridden |
| ioredis | Sends a request to any master if its node's connection has closed | It is shown one master: see `slotmap.OneMaster` |

## Turned down

- **Redirecting `WATCH` at once, while maps still name the old node.** Nothing would wait, and the lag could be seconds. But ioredis fetches a map after each `MOVED`, and closes its connection to a node that is not in it. The `WATCH` would go with that.
- **Having the old primary announce when its transactions have ended.** That would cover long ones too, and shorten the wait. It needs a new fact in the gossip, and a way to stop new transactions from starving it. It is the next step if the 0.7 s proves too short.
- **Limiting `SCAN` to a node's own slots.** A lead that moved amid a scan would make it miss keys. Repeats are allowed, and misses are not.
- **A fixed port after the three that a node has.** Descriptions put nodes three ports apart.
- **Giving an older cluster the ports at its next `init`.** Its firewalls would strand every cluster client, and v0.6.0 could not read the files to go back.

## A wrong guess

ioredis knows no keys for `HS.DO`, and sends it to any master. With one master, those commands keep their order among themselves, and that looked like enough. But the script of the old bug also sends a `GET` behind an `HS.DO`, and that goes to the leader. No server can order two connections. So the cluster port refuses ioredis's `HS.DO`, and names `FCALL hs.do`, whose key ioredis does find.

The new primary first waited for 250 ms, once for all the shards that had turned. `clients/restarts_reorder_node_redis.py`, whose old node stands still for 100 ms of every 115, then had one write of 59,000 out of order, in one run of two. The cause was not traced. Either the wait was too short, or a connection had used it up on another shard before it was turned for this one. So it is now 500 ms, for each shard, and input that has sat through one wait needs no other.

## Results

On three cores that all twelve nodes and the clients shared, one run each:

- `TestClusterClientsGoStraightToLeaders` has five libraries send 1,000 requests a round. After a new node took leads, rounds had 75, 33 and then 2 hops, 2 s later.
- `clients/moving_leads_disturb_cluster_clients.py` moved at least six leads under 376,000 writes, most of them not awaited, and 3,499 transactions. None was repeated, reordered or unguarded, and 21 requests were redirected. node-redis failed six requests, as it dropped a node that a new map left out.

On eight cores, 2,000 requests at once for a map of 1,024 shards took 0.2 to 0.4 s and caused no election, in three runs.

## Left

The waits of 0.7 s and 500 ms have since been [replaced by rules](../bugs/load/turns-rested-on-timers.md).

A layout has an address for each shard, and maps group shards by address. So a node could have a port for each reactor. `route.go` compares nodes, and would then have to compare ports.
