# Large writes: a connection for leases, and a probe before ordering

## Problem

With every link capped at 5 MB/s, one legal `SET` of 8 MiB got "this region is cut off from the others". So did 2,623 requests of twelve other users. The write shared a connection with the beacons, and held them up for 1.7 s, while a lease lasts for one. It could not have been confirmed within a call's 1.7 s in any case.

## Keeping leases alive

| Option | Verdict |
|---|---|
| Cut large frames up, and send heartbeats between the pieces | They would still queue behind what the kernel has taken, which is megabytes on a long link. |
| Move only large messages to another connection | Many small writes fill a link as well: each lane may have 384 KiB in flight, and there are many lanes. |
| **A connection that carries no payload, and a third for large entries** | Chosen. The third keeps one shard's large write from holding up another's small ones. |

Heartbeats no longer share frames with entries. With `homestead bench --rate 20000 --users 5000` on a dev cluster, once each, on a machine that was busy with other work:

| For each node, a second | Before | After |
|---|---|---|
| Frames sent, idle | 119 | 119 |
| Frames sent, under load | 1,613 | 1,686 |
| Read and write calls, under load | 7,002 | 7,410 |

Four things had relied on the one connection:

- **A beacon showed that batches were lost,** as it had been sent after them. A timer in its place would be too short for a slow link or too long for a fast one, so a `Tail` now follows the batches.
- **Order.** A small batch that overtakes a large one looks like a loss too. So a cell's batches, appends or orders follow their freight in its class for 1.5 s.
- **Raft's probing.** Each answer to a heartbeat makes it repeat an unacknowledged append, and those answers no longer wait for the append. One of 2 MiB went out nine times at 10 MB/s. Now it goes twice.
- **Warm connections.** Beacons had kept the connection open, so the one for entries is opened and kept along with theirs.

## Knowing what a link can carry

| Option | Verdict |
|---|---|
| A setting | It is wrong on the day that it matters. |
| Infer it from confirmations | Traffic that does not fill a link shows only a lower bound, so a quiet cluster would refuse its first large write. |
| Send the value ahead, and order it once it is there | It would hold up nobody, even in its own lane. But effects exist only once the write has run, and every region would need a place for values that may never be ordered. Not built. |
| **Probe when a large write comes** | Chosen. It costs a fast link one round trip and a sixteenth of the write. |

A write gets 750 ms. The other regions' copies of its lane age meanwhile, and are good for 1.2 s.

| On a dev cluster | Before | After |
|---|---|---|
| The first 8 MiB, uncapped | 424 ms | 537 ms |
| Writes of 2 MiB in 3 s, by six clients, uncapped | 135 | 128 |
| 3 MiB at 5 MB/s | 759 ms | 836 ms |
| 8 MiB at 5 MB/s | "Cut off" after 1,371 ms | Refused, with the cause, after 805 ms |
| Other users meanwhile | 2,623 errors, and up to 1,301 ms | None, and up to 75 ms |

Emulated links have no slow start. That a cold connection passes rests on a model of one, in `TestASlowStartIsNoSlowLink`, and has not been tried on a real long link.

## Wrong guesses

- **That charging a large write less at the gate would let its neighbours by.** Two such writes still filled the window, and a neighbour was refused. Small writes now do not count freight at all.
- **That a timeout for each probe made refusals quick.** At 1 MB/s two probes took 1.5 s. The whole trial has a limit now.
- **That repeated fetches were only wasteful.** Once the simulation had links of 1 MiB/s, a seed showed a recovery that never ended, as no batch of 1 MiB arrived within a fetch's timeout. A `Waybill` now says that one is on its way.
- **That a probe harms nobody.** At 100 kB/s it takes half of the link for ten seconds, which slowed a user who wanted the other half.

## Several nodes, one link

Six writes of 2 MiB at once, through three nodes and a link of 5 MB/s, three times over: six of the eighteen ended as `UNKNOWN`, and neighbours had errors and waited up to 1,663 ms. Each node's gauge knew only its own loads.

| Option | Verdict |
|---|---|
| Each node takes a fixed share | With 250 nodes, no large write fits |
| Nodes tell each other what they send | Those that start together have all decided by then |
| **Book each load with the region's steward** | Chosen. It costs a round trip within the region, and is only advice |

A rate may be one connection's limit rather than the link's, and taking turns would then waste the link. So only links under 50 MiB/s are booked. Many nodes can still overfill a faster one.

Two things were wrong at first. The three nodes' probes met on the link, each measured a third of it, and every write was refused as too large; a probe that follows a slow one is now booked too. And a node booked whichever region it had measured first, although an entry goes to all. The same trial then gave six written and twelve refused, and neighbours had no error and waited up to 578 ms, as they do behind one such write.
