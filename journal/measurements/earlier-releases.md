# Figures of v0.4.0 to v0.8.0

These runs had twelve nodes and their generator on a virtual machine with 32 AMD EPYC cores and one disk. Figures that miss a p99 of 80 ms for writes or 10 for reads are bold. Compare figures only within a table.

## The reference workload

    homestead bench --rate RATE --users 300000 --seconds 15 --warmup 4s

This plays a shop's users, who make ten reads for each write, and some of whom travel. No request was refused in the runs of the first two tables, or in v0.5.0's runs of the third.

At 400,000 operations a second, v0.8.0 and v0.7.0 each ran under its own generator:

| Release | Write p99, ms | Read p99, ms | Cores |
|---|---|---|---|
| v0.8.0 | 77.3, 75.1, 79.3 | 8.3, 6.0, 9.0 | 6.9, 6.8, 7.1 |
| v0.7.0 | 78.9, 71.9, 72.1 | 9.8, 4.5, 4.8 | 6.2, 5.8, 5.8 |

v0.7.0 and v0.6.0 ran at 1,100,000 operations a second, with `--seconds 60 --warmup 8s --await-saving=false`. Both ran under v0.7.0's generator, which went straight to their leaders. In v0.6.0's first and last runs, the host took away 0.6 and 3.4 cores.

| Release | Write p99, ms | In the worst 10 s | Read p99, ms | Operations per core-second | Cores |
|---|---|---|---|---|---|
| v0.7.0 | 79.5, 77.8, **120** | **83.4**, 80.0, **243** | 8.1, 7.3, **10.3** | 118,200, 109,000, 107,300 | 9.3, 10.1, 10.3 |
| v0.6.0 | **102**, 78.4, **304** | **136**, **83.3**, **547** | **16.9**, 5.3, **20.3** | 62,100, 64,500, 69,100 | 17.7, 17.0, 15.9 |

**The next two tables, the comparison with Valkey and the figures for `history.json` are of v0.5.0.**

| Operations/s | Release | Write p99, ms | Read p99, ms | Operations per core-second | Cores |
|--:|---|---|---|---|---|
| 110,000 | v0.5.0 | 70.0, 73.9, 69.5 | 2.4, 4.3, 2.4 | 28,400, 21,400, 25,300 | 3.9, 5.1, 4.3 |
| | v0.4.0 | 76.3, 76.2, 76.4 | 2.2, 2.1, 2.2 | 26,400, 27,500, 27,300 | 4.2, 4.0, 4.0 |
| 400,000 | v0.5.0 | 72.7, 72.8, 72.5 | 3.9, 4.0, 3.8 | 59,800, 52,800, 62,000 | 6.7, 7.6, 6.5 |
| | v0.4.0 | **113**, 79.2, 78.5 | **17.5**, 4.5, 4.0 | 46,100, 50,000, 52,000 | 8.7, 8.0, 7.7 |
| 1,100,000 | v0.5.0 | **100**, **156**, **109** | **10.5**, **24.6**, **14.0** | 72,600, 73,200, 72,100 | 15.1, 15.0, 15.3 |
| | v0.4.0 | **514**, **96.4**, **130** | **29.4**, 8.6, **14.0** | 65,400, 71,200, 70,100 | 16.8, 15.4, 15.7 |

The next table has more from the same runs. Its first two figures show what a write by a user at home takes on top of the round trip to the nearest region, which is 60 ms in the US and 30 ms in Europe. The bytes are for one write, with all its copies.

| Operations/s | Release | Home p99 beyond the trip, US, ms | Europe | Peak memory of all nodes, GiB | kB between nodes | kB to disk | kB allocated |
|--:|---|---|---|---|---|---|---|
| 110,000 | v0.5.0 | 10 to 16 | 16 to 23 | 9.1 to 9.8 | 2.6 | 5.6 to 10.3 | 19 to 33 |
| | v0.4.0 | 17 | 18 | 8.1 to 8.4 | 3.5 | 6.0 to 6.6 | 20 to 21 |
| 400,000 | v0.5.0 | 13 to 14 | 19 to 20 | 9.2 to 9.3 | 2.4 | 5.0 to 5.1 | 13 |
| | v0.4.0 | 19 to 61 | 20 to 56 | 8.6 to 8.9 | 3.4 | 6.4 to 6.8 | 18 to 19 |
| 1,100,000 | v0.5.0 | 44 to 87 | 45 to 154 | 13.5 to 14.0 | 2.3 | 4.1 to 4.2 | 10 to 11 |
| | v0.4.0 | 39 to 705 | 39 to 299 | 11.4 to 11.7 | 3.3 | 5.9 to 6.1 | 16 |

Each round of replication has a fixed cost, however few writes it carries, so a core does more work at high rates. An idle `homestead dev` of twelve nodes used 0.27, 0.41 and 0.26 cores in all, in three samples of 6 s.

## Beside Valkey

    go run -C tools/compare . -stores homestead,valkey -rates 400000 -users 300000 -seconds 10 -warmup 3s

This is a lighter workload, without travel, tokens or `ONCE`, at 400,000 operations a second. Nothing was refused. Homestead keeps twelve copies and Valkey five. Valkey's data must fit in memory, its readers see writes that may yet be lost, and its failover is not fenced. [Benchmarking](../../docs/contributing/benchmarking.md#comparing-with-other-stores) says how each is set up.

| Store | Write p99, ms | Read p99, ms | Operations per core-second |
|---|---|---|---|
| Homestead | 72.2, 71.2, 76.5 | 3.7, 3.5, 6.3 | 63,400, 66,700, 53,600 |
| Valkey 9.1 | **94.6**, **106**, **101** | **34.0**, **46.1**, **40.6** | 88,800, 90,800, 87,200 |

Valkey does more work on each core. Its latency varies: on another such host, its write p99 was [78 to 85 ms](speed.md#beside-valkey), even with the generator sharing its cores.

## Order history

    homestead bench --workload workloads/history.json --users 50000 --memory 160MiB \
        --rate 400000 --seconds 15 --warmup 4s

Each user has 50 orders, which come to about ten times a node's memory. The system's page cache was not limited. There were two runs, with no other build beside them, and nothing was refused.

| Write p99, ms | Read p99, ms | Operations per core-second |
|---|---|---|
| 78.8, **88.2** | **10.8**, **17.2** | 29,800, 31,700 |

**`orders.json`, whose orders change and are listed, does not pass at this rate.** These runs had 50,000 users and `--memory 96MiB`, so the orders were twenty times a node's memory. They shared one preload, which took 144 s and whose garbage was still being collected (`--await-saving=false`). Each began 8 s after a restart, and lasted 36 s, or 15 s without the page cache. No answer was wrong. The generator had too few workers, and sent at least 17 ms late at p99.

| Page cache | Reads refused | Write p99, ms | Read p99, ms | Operations per core-second |
|---|---|---|---|---|
| Not limited | None | **113**, **91** | **39**, **24** | 23,800, 24,900 |
| History evicted ten times a second | **39%** | Over 1% refused | Over 1% refused | 10,700 |

[Beside Kvrocks](../../docs/contributing/benchmarking.md#comparing-with-other-stores), the workload had two regions and 6,000 users, with `-memory 32MiB` and the page cache. These are single runs of 10 s, on eight cores of a busy host. Homestead keeps six copies there, and Kvrocks three.

| Operations a second | Store | Write p99, ms | Read p99, ms | Operations per core-second |
|--:|---|--:|--:|--:|
| 80,000 | Homestead | 69.5 | 2.3 | 30,600 |
| | Kvrocks | 70.0 | 3.6 | 22,900 |
| 160,000 | Homestead | **89.2** | **13.1** | 34,700 |
| | Kvrocks | **184** | **156** | 30,400 |

## What cost more

- At 400,000 operations a second, `--any-node` took 8.8, 8.9 and 9.1 cores in runs of 8 s, against 6.1, 6.1 and 6.4.
- With 126 replicas on each node, an early release took about 2.2 times the CPU that it did with 6.
- A node with eight cores took [few more writes](../decisions/threads.md#actors) than one with four.
- Packet loss was timed for the first design, on [one host](early-figures.md) and on [separate machines](early-scale.md).
