# One request at a time

Application servers mostly send a request and wait. The aims were twice Valkey's rate a core for `GET`s over 2,000 such connections, and at most 1.3 times the direct cost for every other way in. **The first is missed, as it is below the floor. The second is missed for requests that are passed on one at a time.** [Served together](#served-together) has the latest figures, and [the last section](#the-targets-and-their-floors) puts each target beside its floor.

All others are from a 32-core AMD EPYC virtual machine with Linux 7.3, over loopback, while its load average was 45 to 115. Builds had no profile. The same build varied by a fifth, so only ratios within one table count.

## The floor

Two small programs kept one `GET` under way on each of 2,000 connections, for 10,000 keys. They were used in place of `valkey-benchmark`, so that servers could take short turns. Each server had one core. Figures are median µs of its CPU for a request.

| | Clients that sleep in `epoll_wait`, 5 turns | The same, 15 turns | Clients that poll, 11 turns |
|---|--:|--:|--:|
| An echo server: epoll, one read, one send | 11.6 | 12.3 | 8.3 |
| With a pass's sends in one io_uring call | 9.9 | 10.4 | 8.5 |
| With its reads too | 10.2 | 10.8 | 9.3 |
| With multishot receives, and no epoll | 9.4 | 11.1 | 9.8 |
| Valkey 9.1 | 17.9 | 17.7 | 14.2 |
| A leader, before the changes below | 19.0 | 20.8 | 17.5 |

A server that does nothing takes 59 to 69% of Valkey's time, so no server can take half. Three quarters of a leader's time is the kernel's. Half is the send, in which loopback also runs the receiver's TCP. A network card may move the floor.

**io_uring is not used.** At best it saved 2.2 µs, which is an eighth of a leader's time, and the bar was a fifth. Entering the kernel is cheap beside TCP. So it was tried only in the echo server ("Try io_uring in an echo server", 7988796f), and never in a node.

A node already read each socket once, and woke no thread for a read.

## Each change

"Passed on" counts both the node that has the clients and the leader. Each column is one series of 7 or 9 turns.

| | Direct | Of which user code | Passed on | Of which user code | Of which the leader |
|---|--:|--:|--:|--:|--:|
| Before | 20.2 | 5.2 | 39.7 | 19.3 | 7.1 |
| Input is dated once a pass, and an answered request goes first | | | 30.6 | 14.7 | 4.7 |
| The next connection's memory is prefetched | | | 31.9 | 15.1 | 5.5 |
| A frame's reads are looked up together | 18.3 | 4.4 | 29.4 | 13.1 | 3.2 |
| Valkey; the echo server | 16.5; 10.9 | 3.2; 0.2 | | | |

So a direct read costs a tenth less, and still a tenth more than Valkey's. One that is passed on costs a quarter less, and 1.6 times a direct one, where it cost 2.0 times.

- **Dating input** (cbc843e7). For a second after a stall, each read asked the kernel when its input had come. That was 1.3% of the profile here, and 4.5% of a saturated cluster's with `--any-node`. It is too little to time alone. A pass now dates all its input. After a stall of up to 100 ms, it counts from the stall's start, which can shorten a request's time by that much. After a longer one the kernel is still asked.
- **An answered request goes first** (792e043d). A passed-on read waited in its reactor's line twice, and a third time for an empty turn. Its stack and buffers were cold each time. A task may not go first twice in a row, or pipelines could starve new input.
- **Prefetching** (d164d745). Misses on the connection, its socket and what they point to were 7% of the direct profile, and are under 2%. User code's share of a direct read went from 30 to 26%, and from 31 to 27% in another series. It gains nothing that shows for a passed-on read.
- **Shared lookups** (4a10b1bb). The leader waited for each one-read message's memory in turn. Up to 32 messages now share a lookup, with no change of format.
- **At most 64 waits begin in a pass** (b0b7d3b7). Passes of up to 10 ms for a reactor that is behind came in meanwhile. They took a passed-on read from 28.7 to 33.2 µs, as a thousand then waited for one turn. With the limit it is 28.2.

Not kept or not built:

| Idea | Why not |
|---|---|
| Prefetching a suspended task's stack | A patch. User code had the same 39% of the CPU with it, in three turns. |
| Running tasks without a coroutine | Switches are about 0.5% of a direct read. |
| Passing a read on without holding a stack | Cold frames are about a tenth of such a read. But drains and stops take a connection without a stack for an idle one. |

Pipelined reads were not changed. Eight connections with pipelines of 64 took 1.06 µs a read before the move into `inbound` and `outbound`, and 1.03 after, in 25 turns. In the shop, sockets are about a quarter of the connections' CPU and lookups another, and parsing is 7%.

**Wrong guesses.** I expected io_uring to take a third off the floor. And the first series made whichever build came last look a fifth faster, while all builds kept their connections open between turns. The bias went once each turn opened its own, and checked which node leads.

## Every way in

Six nodes in two regions, with no delay between them, had 20 cores with the generator. They ran the reference workload for 20,000 users, at 120,000 operations a second. Figures are cores of nodes and gateways, from single runs of 4 s, with no wrong answer or refusal. Ratios are to the direct run of the same series.

| | Pipelined | Ratio | Over 3,000 connections, one at a time | Ratio |
|---|--:|--:|--:|--:|
| Direct, in each of two series | 2.62; 2.84 | | 4.77; 4.57 | |
| `--read session` | 3.10 | 1.18 | 4.98 | 1.09 |
| TLS, between nodes too | 2.93 | 1.03 | 5.29 | 1.16 |
| `--any-node` | 4.07 | **1.55** | 6.71 | **1.41** |
| A gateway in each region | 4.09 | **1.56** | 6.53 | **1.37** |

These nodes had time to spare, so frames presumably carried few reads, and each cost a send, a receive and a wake-up both ways. That was not profiled. On a saturated host, pipelined `--any-node` cost 1.11 times the direct run. [Holding frames](../decisions/every-way-in.md) would buy the rest with latency.

Twelve nodes on three cores were also offered 120,000 operations a second over 18,000 connections, once. **They did not keep up,** and answered about 100,000, at 30 µs each. The reference at 500,000 was not run.

## The hop, again

Twelve nodes and four gateways had 14 cores, and the generator 6, on a host that others were loading. They ran the reference workload at 400,000 for 30,000 users, pipelined. Each figure is one run of 3 s on a fresh cluster, except in the first row, whose runs shared one. Builds changed between rows, and the same run varies by about 0.4 cores.

| | Direct | `--any-node` | A gateway in each region |
|---|--:|--:|--:|
| Before: cores | 4.49 | 6.42 (1.43) | 6.54 (1.46) |
| Frames a second | 13,600 | 63,100 | 60,800 |
| Passed-on writes add patience, up to 2 ms | 4.40 | 6.22 (1.41) | 5.65 (1.28) |
| Frames a second | 14,100 | 54,400 | 31,300 |
| **A pass looks at most 0.5 ms early** | 5.26 | 6.55 (**1.25**) | 6.82 (**1.30**) |
| Frames a second | 13,600 | 44,000 | 28,100 |
| The median read then, in ms | 1.1 | 2.2 | 2.5 |

Frames were over half of the difference, at about 22 µs each. Every look at the clients sends one to each leader, and gets one back. A gateway has no shards, so it never [put its clients off](../decisions/patient-messages.md), and looked at each arrival. Its median read was 1.6 ms then.

The patience goes by the writes that are passed on, and not by the load. A client that only awaits reads can fill a core by itself, and would be slowed tenfold. A limit of 3 ms gave a gateway 15% fewer frames, and no gain that showed.

**My wrong guess** was that patience alone would do for nodes. Their peers' questions keep waking them, and a pass that came anyway looked at half time.

Unpipelined, over 5,000 connections, `--any-node` had cost 1.25 times the direct run before these changes, and `--read session` pipelined 1.08. TLS was not timed again.

**Over 18,000 connections at 500,000,** on a quiet host, all was answered and nothing refused. But the p99s were 18.6 ms for reads and 91 for writes, so **it does not pass**. Nodes took 17 cores, or 34 µs an operation, and the generator took 10 and was 9 ms late. In a smaller run's profile, system calls were 57%, and sending replies alone 40%.

**A `GET` over 2,000 connections** took 23.8 µs in five turns on crowded cores, against Valkey's 19.5 and the echo server's 13.9. So it is still behind. No function of ours has over 1.5% of it, and the largest are the lookup's misses of the cache.

The script `unpipelined_costs_more.py` still fails. Two runs on a crowded host served 117,272 and 119,796 of the 120,000 requests a second that it offers. It was not run on a quiet host.

## Each family of commands

One shard on two regions, with 16 connections in pipelines of 16, on four crowded cores. Figures are µs of all servers' CPU for a request, from half a second each, so only factors of two count. Writes pay for six copies, and Valkey's for one without a log. Large collections have 2,000 members.

| Request | Valkey | At the leader | At another node | At a gateway |
|---|--:|--:|--:|--:|
| `HGET` | 1.1 | 1.5 | 2.6 | 2.2 |
| `HGET`, large | 1.3 | 3.1 | 4.0 | 4.0 |
| `HGETALL` | 2.7 | 2.0 | 4.1 | 3.8 |
| `HGETALL`, large | 331 | 1,158 | 1,253 | 1,125 |
| `GET` of 20 kB | 4.3 | 7.8 | **76** | **97** |
| `MGET` of one user's two keys | 1.7 | 3.2 | 8.3 | 8.2 |
| `MGET` of ten users | 3.1 | 25 | 73 | 83 |
| `SINTER` of a small and a large set | 2.9 | 7.2 | 12 | 13 |
| `LRANGE` of 300 | 17 | 18 | 54 | 53 |
| `ZRANGE` of 20, large | 3.3 | 7.1 | 6.5 | 11 |
| `XRANGE` of 8 | 6.3 | 6.3 | 14 | 13 |
| `MULTI` with two reads | 2.8 | 8.6 | 17 | 16 |
| `EVAL_RO` | 4.0 | 15 | 21 | 22 |
| `SET` | 1.5 | 29 | 37 | 36 |
| `SET` of 20 kB | 9.0 | 842 | 1,374 | 1,181 |
| `HSET`, large | 1.5 | 27 | 39 | 34 |
| `ZADD`, large | 1.4 | 18 | 20 | 24 |
| `MULTI` with two writes | 2.0 | 27 | 33 | 38 |
| `EVAL` | 3.8 | 35 | 42 | 46 |

The worst gap was a large value that is passed on. The leader gathered a megabyte of replies in a buffer that it grew anew each time, and the transport then queued a copy. Replies now leave at 64 KiB. In one pair of runs, that took the `GET` from 157 and 119 µs to 35 and 52, and the `LRANGE` from 68 and 118 to 28 and 32. System calls are now 40% of the first. `MGET` across users has since become plain reads, at 8 µs and 16 to 19.

Left are `HGETALL` of a large hash, at three to four times Valkey's cost, and large writes.

## Served together

These follow [the shared turns](../decisions/serving-connections-together.md).

**A `GET` over 2,000 connections** took 5.14 µs, against Valkey's 5.88 and an echo server's 3.98, in nine turns on a crowded Intel Xeon. So the floor is 1.5 times Valkey's rate a core, and a leader has 1.14 times. Three other series gave 1.01 to 1.06. The earlier fifth behind was no regression: a leader was 6 to 23% behind when this page was begun. `tools/unpipelined/run.py` makes the comparison with `valkey-benchmark`, and gave 1.35 in three turns whose times varied twofold.

The next two tables have three runs each on an otherwise idle AMD EPYC virtual machine of 32 cores, with twelve nodes, emulated disks and 100,000 users. No answer was wrong.

| The reference at 500,000 over 18,000 connections, for 20 s | First | Second | Third |
|---|--:|--:|--:|
| Cores that the host took away | 0.03 | 0.40 | 0.91 |
| The p99 of reads, against 10 ms | 7.0 | 11.8 | 18.3 |
| The p99 of writes, against 80 ms | 77.1 | 80.8 | 87.0 |
| The generator was late by, ms | 3.6 | 6.2 | 9.3 |
| Nodes' cores | 14.9 | 14.6 | 14.6 |

So **one run of three passed.** Nothing was refused.

| Cores of nodes and gateways, for 3 s | Pipelined, at 400,000 | Over 10,000 connections, at 300,000 |
|---|---|---|
| `--read session` | 5.6, 5.3, 5.2 | 8.9, 9.9, 9.8 |
| `--tls` | 5.4, 5.3, 5.4 | 9.6, 10.2, 9.7 |
| `--gateways` | 6.1, 5.9, 6.1 | 14.4, 14.4, 14.5 |
| `--any-node` | 6.6, 6.6, 6.3 | 13.8, 14.3, 13.7 |

**The direct runs of that series were lost to a wrong flag.** They cost no more than those with tokens, so the hop costs at least 1.15 and 1.25 times as much in pipelines, and **at least 1.4 to 1.5 times** without them. At half of that rate on the Xeon, any node cost 1.27 times the direct run, and gateways 1.02 in one pair of runs and 1.30 in another. A gateway that needs several reactors probably sends many more frames, which was not profiled. On the Xeon, before the shared turns, TLS had cost 1.02 times the direct run in pipelines and 1.14 without them, and tokens 1.16 without them.

The runs with TLS and no pipelines had p99s of 2 to 4 s, probably as their connections were still being opened after a warm-up of 4 s. One refused 264 requests.

**Twelve nodes on three cores** now answer the 120,000 a second that they are offered over 18,000 connections, at 25 µs each. That leaves them nothing with which to work off the warm-up's backlog, so the median read took 25 to 870 ms where 50 are wanted. System calls are 44% of it, and nothing else of the connections' has over 3%.

**Each family of commands,** as above, on the crowded Xeon, for a quarter of a second each:

| µs of all servers' CPU | Valkey | At the leader | With TLS | At another node | At a gateway |
|---|--:|--:|--:|--:|--:|
| `GET` | 1.0 | 1.0 | 1.2 | 2.4 | 2.1 |
| `GET` of 20 kB | 3.2 | 7.0 | 13 | **53** | **55** |
| `MGET` of one user's two keys, before it joined the batch | 1.0 | 2.0 | 2.4 | 6.7 | 6.9 |
| `MGET` of ten users | 2.7 | 6.7 | 7.0 | 10 | 11 |
| `HGETALL` | 2.4 | 1.4 | 1.5 | 2.7 | 3.0 |
| `HGET`, large | 0.8 | 2.4 | 2.8 | 3.4 | 4.2 |
| `HGETALL`, large | 364 | 929 | 881 | 1,079 | 1,230 |
| `SISMEMBER`, large | 0.9 | 2.7 | 2.5 | 4.3 | 4.0 |
| `ZRANGE` of 20, large | 1.7 | 4.2 | 3.8 | 6.5 | 5.8 |
| `LRANGE` of 300 | 20 | 24 | 21 | 31 | 32 |
| `XRANGE` of 8 | 3.9 | 4.5 | 4.0 | 8.5 | 8.8 |
| `MULTI` with two reads | 1.9 | 6.2 | 5.4 | 9.2 | 9.0 |
| `EVAL_RO` | 2.8 | 8.4 | 8.7 | 14 | 15 |
| `SET` | 1.0 | 19 | 15 | 18 | 22 |
| `SET` of 20 kB | 8.7 | 899 | 1,219 | 886 | 848 |
| `ZADD`, large | 1.0 | 17 | 16 | 19 | 18 |
| `MULTI` with two writes | 2.2 | 25 | 26 | 28 | 30 |
| `EVAL` | 2.9 | 33 | 29 | 35 | 34 |

The worst gap is still a large value that is passed on. It crosses the kernel three times in place of once, which is 44% of it. Copies are 19%, and collecting its frames about 10%.

## The targets and their floors

| Target | Measured | Floor |
|---|---|---|
| The reference at 500,000 over 18,000 connections passes | **Missed:** one run of three, on 14.6 cores of nodes | A read and a send for each request, at 12 µs, take 6 cores. |
| A `GET` has twice Valkey's rate a core | **Missed:** 1.01 to 1.14 times | An echo server has 1.5 times. |
| Tokens and TLS cost at most 1.3 times the direct run | Met: 1.02 to 1.18 | 1 |
| So do any node and gateways | Met in pipelines, at 1.25 and 1.30. **Missed** without them, at 1.4 to 1.5 or more. | About 1.2 if frames cost nothing, as the leader's part of a passed-on read is 3.2 µs, and a direct one takes 18.3 |
| Twelve nodes on three cores answer 120,000 a second over 18,000 connections, with a median read under 50 ms | **Missed:** they do so up to 90,000 | About 250,000, if they did nothing but read and send |
| An ioredis `MULTI` takes as many frames with 24 nodes as with 3 | Met: 15 and 15 | |
| Its p99 ignores a slow node that holds none of its shard | Met: 78 ms, and 82 with no slow node | |

The last three rows are from 1a3eee8e, on the AMD EPYC machine while other work ran on it. The last two are single runs.

### Three cores

Each run lasted 8 s, after a warm-up of 4 s. The generator had three other cores, and used up to 2.5. No answer was wrong. Three more runs are left out, as the nodes got only 2.5 to 2.7 of their cores. Those answered 70,000 to 97,000 a second.

| Offered a second | Runs | Answered | Median read, ms | Refused |
|---|--:|--:|--:|--:|
| 120,000, in pipelines | 1 | All | 1 to 2 | None |
| 60,000 | 1 | All | 5 | None |
| 80,000 | 1 | All | 11 | None |
| 90,000 | 1 | All | 31 | None |
| 100,000 | 2 | Nearly all | 300 to 1,100 | Up to 0.2% |
| 110,000 | 1 | 105,000 | 375 | 4.6% |
| 120,000 | 5 | 104,000 to 119,700 | 300 to 2,200 | 0.1 to 13% |

So they need a third more speed, or a fourth core. Three cores leave 25 µs for each request, and a profile at 120,000 shows that all of that is used:

| | Share | µs |
|---|--:|--:|
| Sending replies to clients | 40% | 10 |
| Reading their sockets | 10% | 2.5 |
| The shards: writes on twelve replicas, and rounds | 17% | 4.3 |
| Polling, parsing, lookups, peers, the disk and the runtime | 33% | 8.2 |

A send costs so much because loopback runs the receiver's TCP in it. Half of the time is thus the kernel's for the clients' sockets, and the missing third would have to come from the other half.

**A wrong guess** was that the nodes only lack the time to work off the warm-up's backlog. With a warm-up of 20 s, the median read still took 1.2 s.
