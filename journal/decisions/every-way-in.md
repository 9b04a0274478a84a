# Every way in

**Decision.** A connection passes its plain reads on to each leader in one message, and waits up to 25 ms for the replies. A read that gets none becomes an ordinary call. An `HS.DO` with one plain read takes the plain path too, here or at the leader. This replaces [looking up the records of calls](passed-on-reads.md).

## The problem

At 400,000 operations a second on 32 cores, sending requests to any node cost 2.4 times what sending them to leaders did. Each read was a whole call: 1.6 kB of state, a seat in a window, a copy of its words, and two turns in its shard's router. A profile on eight cores gave about 7 µs of the extra cost to that, and 5 to the frames' system calls.

## Options

| Option | Verdict |
|---|---|
| Let followers answer | They would need a round trip to the leader anyway, to show the region's confirmed writes. In a large region most nodes have no replica. |
| Keep the calls, and share their message | Saves only the encoding |
| **Treat the leader's replies as a batch's lookups** | Chosen. It needs no new rule of order: the leader answers as if the connection were its own, and any call voids the later replies of its slot. |
| Hold frames of calls for up to 1 ms | Tried as a patch, and not kept. It gained 3% through nodes and 16% through gateways, but added 0.8 ms to the median read. A client that awaits each reply would pay that every time. |

The connection's later requests wait for the batch, so the wait is short. A node that misses it is sent ordinary calls until it answers an empty batch in time. A batch grows from 32 requests to 512 if any is passed on, or a deep pipeline would pay a round trip for every 32. These reads are not in the slow log, and count once for each batch in `read_wait_seconds`.

## On 32 cores

The reference workload at 400,000, with 100,000 users, for 5 s, built without a profile. Each figure is one run, in cores of nodes and gateways. A star marks a run in which the host took away over two cores.

| | Direct | Any node | A gateway in each region | All visits with tokens |
|---|--:|--:|--:|--:|
| Before | 7.9* | 17.1* | 16.0* | 8.9 |
| Before, with one reactor | | 10.8 | | |
| Before, holding frames for 1 ms | | 14.6 | 13.7 | |
| **Batches** | 7.4 | 11.4 | 10.9 | 7.8 |
| Batches, with one reactor | | 9.3 | | |
| Batches, holding frames for 1 ms | 7.0 | 11.1 | 9.2 | |
| Batches, waking at most every 250 µs | 7.4 | 10.6 | | |
| Batches, waking at most every 500 µs | 6.7 | 10.4 | 9.6 | |

So batches bring the ratio to 1.5, where the aim is 1.3.

**My wrong guess** was that the rest is the number of frames. It is the reactors. One reactor is 67% busy under this load, and a passing peak splits it. Every batch then crosses threads twice, and each reactor sends its own frames. That takes 82% of a core, which is too much to merge again.

## Beside v0.6.0 and Valkey

Six nodes in two regions and the client shared three cores of a busy host, so only large differences count. Clients were standalone, on one node, which passed two thirds of the requests on. Valkey 9.1 was a single process without replicas or a log, and so is a floor. Figures are thousands of requests a second, with a range where there were several runs.

| Client | v0.6.0 | Now | Valkey |
|---|--:|--:|--:|
| `valkey-benchmark`, `GET`, one connection | 5 to 8 | 6 to 8 | 14 |
| 50 connections | 56 to 67 | 67 to 83 | 89 |
| 500 connections | 53 to 67 | 40 to 57 | 67 |
| One connection, pipelines of 16 | 62 to 69 | 42 to 98 | 192 |
| 50 connections, pipelines of 16 | 272 | 298 | 1,111 |
| Four connections, pipelines of 500 | 386 | 1,053 | 1,861 |
| The same through a gateway | 301 | 909 | |
| `HGETALL` of 5 fields | 239 | 378 | 467 |
| Of 50 | 87 | 100 | 97 |
| Of 300 | 11 to 12 | 10 to 16 | 15 |
| `MULTI`, `GET` and `EXEC`, each counted | 568 | 467 | 1,554 |
| Strong reads | 137 to 151 | 96 to 192 | |
| `GET` of 64 KiB | 15 | 15 | 44 |
| ioredis, 50 callers | 75 | 96 | 92 |
| node-redis, 50 callers | 77 | 132 | 136 |
| redis-py, one at a time | 3.7 | 5.2 | 5.6 |
| redis-py, pipelines of 100 | 73 | 115 | 111 |
| redis-py, keys in `MGET`s of 100 users | 96 | 116 | 242 |

The rows for 500 connections and for `MULTI` looked like losses, so both builds ran them eight more times, on a host that was busier still. Their rates then varied twofold, and were lower for this build in most runs with 500 connections. But those took 19 to 25 µs of CPU a request against v0.6.0's 20 to 33, and `MULTI` 2.0 to 2.9 against 2.4 to 4.0.

The reference workload at 30,000 on the same cluster, in cores:

| | Direct | Unpipelined | Tokens | Strong reads | Any node | Gateway | Gateway with TLS |
|---|--:|--:|--:|--:|--:|--:|--:|
| v0.6.0 | 1.4 | 1.7 | 1.4 | 2.0 | 1.6 to 1.9 | 1.8 to 2.2 | 2.2 |
| Now | 1.3 | 1.6 | 1.5 | 2.1 | 1.8 to 1.9 | 1.7 to 1.8 | 2.0 |

At that rate a frame carries one or two reads, and nothing is gained.

## What is left

- Transactions, scripts, strong reads and writes are still passed on as calls.
- A value of 64 KiB that is passed on is copied six times outside the kernel, and its frame is allocated. Allocating takes 8% of the CPU then.
- The first reactor sends all batches, and answers those of other nodes.
- At 400,000, the generator's 5,000 unpipelined connections carried only a quarter of the load, before and after, with nodes 40% busy. The pools were probably too small. That was not traced.
