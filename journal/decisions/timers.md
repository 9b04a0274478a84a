# Timers and thresholds

These rules were in the manual, where they buried what an operator has to do. Nobody needs them to run a cluster, and the code is the authority on them. They are recorded here as they stood when the manual was rewritten.

## A sick leader

A leader that serves clearly worse than another member would hands its cell over, and logs `another member would serve the cell better` with the cause:

| Cause | Means | Takes |
|---|---|---|
| `it reaches fewer regions` | Another member gets answers from more regions, without a relay, or hears a region's leader that this one does not. | About half a second, or nearly a second if it still reaches some region. A busy node takes a second more, and an overloaded one 3 s more. A region that has just returned counts only once its cell is up, and after 1 to 3 s. |
| `it is slow` | A call would wait for its processor and its disk twice as long as for the other's, and 40 ms more. Time in which the process was working does not count. The disk is timed by its syncs and by its reads, of which every node makes at least one a second. A clock that keeps jumping counts too. The other must be idle and warm. | Up to 3 s |
| `it is starved of processor time` | A call would wait over 5 ms on average because the process is not allowed to run, as under a CPU quota, and over twice as long as for the other. | About 3 s |
| `it lacks entries that are kept for other regions` | It was rebuilt while two regions were away. | About a quarter of a second |

No lane changes region. The node takes the lead back once it is as well as its successor, is idle and warm, and has rested for 3 s. Each relapse doubles the rest, up to five minutes. While it rests it counts as being as slow as it was, so a fault that would slow any leader seldom moves. Load is not an illness, and has [its own rules](../../docs/operating/failures.md#a-node-is-slow). A node that is overloaded also waits 150 ms longer before it stands against a silent leader.

## Where leads go

Each node is planned to lead the same number of cells. Two things move a lead away from that plan, and both log `another member has more room for the lead`:

| A node | Hands a lead to a member whose node |
|---|---|
| Has taken over two or more leads from others | Has all of its own, and at least two fewer from others |
| Uses 75% or more of its processors | Would, with that lead, still use ten percentage points less |

The member must have a warm cache. The lead returns to its planned node once that has room for it. If all nodes are equally busy, nothing moves.

A handover holds its shard's reads up for a few milliseconds. A write that arrives just after one can take an extra round trip to the nearest region. While an [upgrade from v0.6.0](../../docs/operating/upgrading.md) is unfinished, load moves no lead, and a handover holds reads up for as much as 300 ms.

## Links that stall

Traffic goes through a third region when a link holds messages up for over 250 ms, as one does that loses many packets. The nodes log `the link to a region stalls`, and use the link again once it has been punctual for 5 s. They keep using it if there is no way around. Until [an upgrade](../../docs/operating/upgrading.md) from v0.6.0 is finished, they notice fewer stalls.

## Dead connections

A firewall or a NAT may forget a connection, and a proxy may go on acknowledging what is sent on it. A process that hears nothing on a connection that it is using replaces it after about 2 s, or 11 s for one that carries copies. It logs `closing a connection that has gone silent`. A paused peer keeps its connections, and is tried every 3 s.

## Name servers

A running cluster needs no name server. Each process looks up all nodes' names when it starts, twenty a second, and keeps the last answer for each. It uses that whenever a lookup fails, finds no such host, or takes over 100 ms. A new answer replaces it, so a node that moves to another IP address is followed. A dead node's name is looked up less and less often, down to about once in 15 s.

| Process | Saves the answers in | They last |
|---|---|---|
| Node | `addresses` in its folder | Across restarts and reboots. They are ignored in a copy of the folder, on another machine, and after a restore. |
| Gateway | `$XDG_CACHE_HOME/homestead/gateways`, or else under `~/.cache` | Across restarts, until its machine reboots |

A new token key voids them too. After a restart the name servers are asked first: saved answers are used only once every name's lookup has ended, or after 6 s.

The names may by then lead to a restored cluster. So if one name has moved, a gateway forgets all its saved answers, and starts again if it has used any. It cannot learn of the move while no name server answers. If you move the names during such an outage, delete the gateway's file as you restart it.

The name servers are still needed for a process's first start, for a node whose IP address has changed, and for an `http_listen` that is a name.

## A region that returns

When the region returns, its clients may come back at once. Each shard passes their calls to the stand-in until it has caught up, so reads take that round trip, and writes two. It catches up as fast as its links and its spare processors allow. With no processor to spare, that takes about twice as long as it was away. It gets its lane back 3 to 9 s later, and is then ready. If it has lost its disks, start its nodes with their old configuration and empty folders. If it has been away for longer than the others' `kept_log` lasts, it copies their data instead, and logs `loading a copy of the data`. Until it is back, the cluster cannot take over from a second region.

## Moves of replicas

Add nodes together rather than one by one, or some replicas will move twice. A cell keeps all three replicas until the new one has caught up, and all regions but one have the writes that it copied. So a move takes a second or two longer than its copy, and waits while two regions are out of reach. A node sends one copy at a time, and receives one. Leads are spread last.

A move is withdrawn if its new node has [too little room](../../docs/operating/failures.md#disks-fill), or does not answer the cell's leader for 10 s. The replica goes to another node, and the first shows `takes no replicas` for a minute before it is tried again. If no node can take it, the move waits, and goes on as soon as you make room or add a node. It holds up no other move meanwhile, and nor does one that has lasted over a minute.

## Moves of homes

| Situation | The home moves |
|---|---|
| The partition has been idle for 10 s. | On the first read from elsewhere, so usually before the first write. |
| It was read at home in the last 10 s, but not written. | On a later read, if the home has fallen silent, or on the first write. |
| It was written at home in the last 10 s. | On the first write from elsewhere, unless that overlaps one at home. |
| A traveller who was just reading abroad is back where the trip began. | On two reads about 200 ms or more apart, or on the first write. |
| It has moved twice, with no 10 s in which one region had it to itself. | Once one region has made three writes in a row over 2 s, has made well over two thirds of the recent writes, or has had it alone for 10 s. |
| Several regions read it. | Not on reads, after the first. |
| The home is the visitor's nearest region. | Never: a write has to reach that region in any case. |

So an account that two far regions write in turn, less than 10 s apart, moves at most twice. A seller who keeps writing at home stays there, whoever reads.

Only reads at the default level that find something count. Use `READ bounded` for exports, analytics and support tools, and they will move nothing. Nothing moves to a region that is down, drained, catching up, far behind in the partition's lane, or far from having its last move. While all the other regions that are up are that far behind, only `HS.MOVE` moves anything, as the new home then needs the old to confirm its writes until one of them has caught up.

| Limit | Beyond it |
|---|---|
| A shard's leader remembers 65,536 partitions, in 2.5 MiB. | If more are written within 10 s, fewer move on reads, and a forgotten contested one may move twice more. |
| A new leader remembers nothing. | For 10 s, partitions that it does not know move only on writes. |
| Each shard of a region asks for about 1,000 partitions a second. | Further reads are answered as usual, but move nothing. |
| Reads move 2 partitions a second from a shard of one region to another, plus one for every 64 writes there, with bursts of 64. Half of a burst is kept for partitions that are read repeatedly. | The rest move on their first write. So an export causes only a trickle of moves. |

After an `HS.MOVE` without `PIN`, the partition counts as having moved twice, so one stray write does not undo the move.

## Turns of scripts

A script that needs more than 0.4 ms is [expensive](../../docs/reference/limits.md#expensive-requests): it starts again in the background. Only its own partition's later writes wait for it. While it runs there, it takes one processor.

Scripts that need more take turns, so that runaways cannot fill a node. One that gets no turn within its 1.7 s gets `TRYAGAIN`, and has written nothing.

| A script that needs over | How many run at once in a process |
|---|---|
| 20 ms | A quarter of its processors, from 1 to 4 |
| 4 MiB | One. It starts again, with a new 500 ms, and counts as 64 MiB of the memory that the node buffers for clients. After one has passed the limit on memory, the next waits 400 ms. |

One expression can briefly take three times the limit on memory before its script is stopped.

## The garbage collector

It runs when garbage comes to half of the memory in use, the caches included, and sooner where garbage would take the process past twice `memory` (at least 384 MiB) or three quarters of the machine. Garbage may always take a quarter of what is in use, within that last bound.

## Purges

The next purge waits a hundred times as long as the last took, but no more than 10 hours, and less if purges take most of a day.
