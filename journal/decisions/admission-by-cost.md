# Admission by cost

## Problem

The manual said that a batch or a pipe is slowed, and that nothing fails. [The socket's window](admission.md) counted calls, and we had tried it only with cheap ones. On v0.4.0, on an idle cluster:

| One client sends | Result |
|---|---|
| 2,000 `ZADD`s of 50 members, in one batch | 1,515 refused |
| 5,000 values of 4 kB, then 400 of 50 kB, over links of 5 MB/s | 3,359 and 266 refused |
| 500,000 new keys, with data far over memory | Refused by the disk's queue |
| 200 `MGET`s of 20,000 keys at once, with `memory` at 256 MiB | The node took 1,521 MiB |

In each of the first three, 1,536 calls came in on the window's slack, their 1.7 s began, and they ran out of time in a queue inside. Twelve mechanisms could by then delay or refuse a write.

## A socket cannot know a call's cost

Fifty bytes may be a `COPY` of 8 MiB, a `ZUNIONSTORE`, or a read of a slow disk.

| Option | Against it |
|---|---|
| Weigh calls by their size | Needed, and kept. But the `ZADD`s are 1 kB each, so it only halves their number. |
| Weigh them by command too | A guess for each command, and wrong for cold data. |
| Slow start from one call | Right at any cost, but a cheap batch of 2,000 takes eleven round trips for one. |
| Long deadlines for a bulk load | Deadlines fence a connection's writes on three clocks, and bound how long a home remembers a header. It changes the protocol, and a dead home would hold a batch for as long. |
| **Send the excess again** | Order must be kept. |

Only the last was built. A refusal has no effect, so the connection can repeat it, provided that no later call of the partition has run. It checks that itself: after a refusal it starts nothing until all its calls have ended, and repeats those that nothing overtook. So safety needs nothing from any other process.

Alone, that would seldom apply. A queue that is too long refuses its head, and the next call, whose deadline is a little later, then runs. So calls carry a *round*, and where one has waited in vain the rest of its round on that partition is refused too. We first meant to scan the queue for them, which misses those still on their way, and the window lets a new one in with each answer. A note that outlives the queue catches those.

Only refusals for overload are repeated, only for 32 KiB or more of requests, and only while some call gets done in each round. We had first planned to repeat any refusal. But a client that multiplexes many callers looks like a batch once they are all blocked, and in a failover they would have waited twice the promised 1.8 s.

The wait at the socket had the same flaw: a second without room counted as a dead shard, although the shard was busy with that very batch. A bulk load now waits for as long as the window answers anything.

## One window on a lane's bytes

The forwarder paced request bytes, and the sequencer bounded real ones by a fixed 16 MiB, with a second rule for writes that swell. 16 MiB is three seconds of a slow link.

| Option | Against it |
|---|---|
| Keep only the forwarder's, and tell it the real size | Another region hears it a round trip late, by when 384 KiB of `COPY`s are a gigabyte. |
| Keep only the home's | Nothing guards the link from a forwarding region, and sockets' slack adds up over its nodes. |
| **One type, at the home and for forwarded writes** | A write that turns out too large is run twice. |

A local write now meets one window where it met two. The rule for swelling went, as partitions take turns in the line. So did the forwarder's and the sequencer's calls to each other about room.

## Why small writes suffered beside medium ones

We took it for the slack, which is 384 KiB on each lane. That explains only the first half second. Under a flood the queue *grew*. A window's writes leave in one entry and are confirmed at once. All of them then lie within the last round trip, so the window earns itself again, and one value more, however long the entry took. Bulky writes now earn only the horizon's share of the time that they took.

The p99 of small writes, in ms, for each half second. A flood of 20 kB values, at four times the links' 5 MB/s, lasts from the first bar to the second. One run each on a busy host:

| | |
|---|---|
| v0.4.0 | 93 \| 519 373 321 434 499 578 779 777 789 744 \| 641 533 375 270 78 |
| Now | 97 \| 497 194 214 204 194 211 200 206 213 214 \| 208 181 81 |

With 100 kB values over 2 MB/s, v0.4.0 failed 447 of 12,000 small writes and left 53 writes unknown. Now none does either, and small ones wait 400 to 450 ms: each of six lanes may always send one value. Less would need the lanes to share one window for each link.

## What else went, and what stayed

| Was | Now |
|---|---|
| 65,536 calls on a connection | Its 64 MiB hold about as many. |
| The node's inbox refused calls | Windows and the budget bound them. It also dropped posted tasks when full. |
| 16,384 parked calls | The forwarders bound them. |
| The patrol woke connections each second to look at the budget | The budget wakes its first waiter, who passes the turn on. Waking all would run thousands of tasks for each large reply that is freed. |

The disk's queue stays, for live traffic. Calls that need no disk overtake the cold ones, so the window takes those for stuck and lets in more. Without a refusal at 100 ms, every load would end just after its call's deadline.

## Split requests

A part took about 400 bytes in five allocations, all built at once and uncharged. A plan is now 12 bytes a key, parts are built as they are sent, and the request is charged 96 bytes a word before anything runs. The 200 `MGET`s took the node to 307 MiB.

## Overload by live traffic

Twelve four-core machines, one write for each read, 200,000 users. The flood is twice the rate, and its load is what was completed, of writes. One run each. The newer build has the other changes of its time too, such as no handovers under load, so the gain is not this one's alone. Neither met the 80 ms even at 0.7 of these rates, on machines whose host stole up to a tenth of their time.

| Rate | Build | Flood's load | Elections | Takeovers | Unknown |
|--:|---|--:|--:|--:|--:|
| 160,000 | v0.4.0 | 1.28 | 96 | 2 | 29,341 |
| | 4dceb11 | 1.93 | 0 | 0 | 0 |
| 300,000 | v0.4.0 | 0.59 | 163 | 0 | 58,449 |
| | 4dceb11 | 1.07 | 8 | 11 | 66,068 |

At 300,000 one region's reactors had passes of up to a second, and lost their lanes' leases. Admission cannot mend that: refusing is work for the same thread.

With twelve nodes on four shared cores, this change and v0.4.0 were alike: 1.05 and 1.02.

**A mistake.** The backlog tells a stream from live traffic by whether 32,768 requests of the mean size arrive in 500 ms. To drop a counter, we made that mean a quick moving one. A run of short reads then made the backlog seem full, and one hot user's connection was slowed, for seconds, rather than refused. It now moves by 1/256. Near 65,000 requests a second on one connection either may happen, as before.

One user who sent 20,000 writes a second had half of them refused on those machines after a stall, in one run before that mend, where v0.4.0 had none refused and a p99 of 400 ms. On one host both carry that rate, and we did not find the cause.

## What other paths cost

Server cores for 200,000 operations a second, on one busy host, in one run each.

| Path | v0.4.0 | With this change |
|---|--:|--:|
| A cluster client | 4.8 | 4.9 |
| Any node | 7.8 | 7.5 |
| Strong reads | 8.8 | 8.7 |
| 5,000 unpipelined connections, at half that rate | 5.6 | 5.4 |

Strong reads are furthest behind. Their excess is about a third in sending, as a leader at that rate starts a ReadIndex round for nearly every read and asks both followers, and an eighth in parking each read. Asking one follower while busy, with rounds a millisecond apart, should halve it. That needs a timer finer than a cell's tick, and was not built.
