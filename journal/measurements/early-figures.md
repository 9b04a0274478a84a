# Figures of the first design

These were measured on v0.2.0 and the builds around it, which kept everything in Pebble and had a goroutine for each socket. [Performance](../../docs/reference/performance.md) has today's.

They are from one host that runs twelve nodes and the generator, with fsync, default settings and the reference round trips. Load is open-loop, and every answer is checked. [Benchmarking](../../docs/contributing/benchmarking.md) explains the tool, and [another page](early-scale.md) has runs on separate machines.

The hosts are virtual machines with 32 AMD EPYC processors and one shared virtual disk, unless an Intel Xeon is named. Their speed varies with their neighbours: the same load took 10.5 cores in one hour and 15 in the next. A figure is from one run unless it says otherwise.

## The reference workload

    homestead bench --rate 1100000 [--untagged]

This is a million users, with travel, for 60 s. A run passes if the p99 of writes is within 80 ms and that of reads within 10 ms. Each figure in a cell is one run, and none refused anything.

| Host | Tags | Write p99, ms | Home users' p99, slowest region | Read p99, ms | Operations per core-second | Passes |
|---|---|---|---|---|---|---|
| Busy neighbours | Name the home | **80.1**, 79.2, 76.5 | 82.4, 81.4, 78.0 | 8.8, 7.1, 4.8 | 69,400, 70,700, 73,500 | 2 of 3 |
| Busy neighbours | Do not | **80.1**, 75.4, 77.0 | 83.0, 76.8, 78.7 | 5.7, 4.3, 4.4 | 71,400, 73,800, 73,400 | 2 of 3 |
| Quiet (`511f379`) | Name the home | 73.9, 70.3, 69.6 | 76.0, 71.9, 71.0 | 2.3, 2.2, 2.0 | 95,300, 105,000, 101,600 | 3 of 3 |
| Quiet (`511f379`) | Do not | 69.8, 69.9 | 70.9, 71.2 | 2.0, 2.3 | 101,600, 102,600 | 2 of 2 |

The slowest regions' nearest neighbour is 60 ms away, so home users are within 15 ms of that only on the quiet host. There, 1,500,000 passed twice in three runs, with write p99s of 75.5, 77.8 and 90.2 ms. The quiet runs' build gave heirs more memory, and took 40 GB in all where this one takes 22. It did worse than this one on a busy host.

**The host sets the limit.** The twelve nodes write about 600 MB/s to one disk, which at times slows to that speed for 10 to 40 s. A run that meets such a spell has a write p99 of hundreds of milliseconds.

Travellers' p99 is 135 ms, their homes move 1.3 times a trip, and a write makes 0.018 hops between regions. Much of a node's cost is the waking that each round of replication takes, whatever it carries. So work per core is far lower at low rates.

## Beside Valkey and PostgreSQL

    go run -C tools/compare . -seconds 10 -warmup 3s -stores homestead,valkey \
        -users 300000 -rates 110000,220000,400000,800000,1100000
    go run -C tools/compare . -seconds 10 -warmup 3s -stores postgres-early,postgres \
        -users 100000 -rates 110000,220000,400000,800000

This is a lighter workload, without travel, tokens or `ONCE`, with all stores on one AMD host (`37ec078`). [Benchmarking](../../docs/contributing/benchmarking.md) says how each is set up. Homestead keeps twelve copies and the others five. Valkey and early commit let readers see writes that may yet be lost.

Homestead and Valkey ran twice, alternately. The host's neighbours were busy the first time, and those figures are in brackets. The plot shows the second.

![Write and read p99 against load, for the three stores](early-comparison.svg)

| Store | Operations/s | Write p99, ms | Read p99, ms | Operations per core-second | Passes |
|---|--:|--:|--:|--:|---|
| Homestead | 110,000 | 73.1 (94.2) | 2.0 (7.9) | 18,900 (15,600) | Yes (no) |
| | 220,000 | 73.8 (96.7) | 2.6 (9.4) | 30,100 (24,600) | Yes (no) |
| | 400,000 | 74.4 (84.7) | 3.0 (5.8) | 45,300 (37,700) | Yes (no) |
| | 800,000 | 77.5 (115) | 3.3 (15.1) | 58,000 (59,400) | Yes (no) |
| | 1,100,000 | 79.7 (168) | 3.5 (12.0) | 71,100 (71,300) | Yes (no) |
| Valkey 9.1 | 110,000 | 68.5 (71.9) | 4.4 (5.7) | 32,600 (31,900) | Yes (yes) |
| | 220,000 | 70.1 (94.0) | 5.6 (15.9) | 56,600 (60,800) | Yes (no) |
| | 400,000 | 74.4 (100) | 9.6 (26.8) | 88,800 (94,100) | Yes (no) |
| | 800,000 | 96.4 (93.4) | 19.5 (16.8) | 149,000 (150,700) | No (no) |
| | 1,100,000 | 120 (171) | 98.2 (785) | 193,300 (194,700) | No (no) |
| PostgreSQL 18.6 | 110,000 | 631 | 81.2 | 9,600 | No |
| | 220,000 | 988 | 157 | 15,000 | No |
| PostgreSQL, early commit | 110,000 | 85.8 | 5.4 | 9,900 | No |
| | 220,000 | 77.2 | 9.2 | 16,900 | Yes |
| | 400,000 | 129 | 27.1 | 26,200 | No |

At equal rates Homestead does 1.7 to 1.9 times the work per core of early commit, and 37 to 58% of Valkey's. On the quiet host it passed at 1,100,000, by 0.3 ms in one run of 10 s, and Valkey at 400,000. Valkey has one single-threaded primary in each region and used under 6 cores, so more shards should take it further.

v0.2.0 ran once on a host with busy neighbours. It passed at 400,000, 800,000 and 1,100,000, with write p99s of 70.9, 72.9 and 77.4 ms, and 42,000, 61,900 and 77,400 operations a core-second. Valkey there passed only at 400,000, with 89,500.

- No run gave a wrong answer. Of these rows, only PostgreSQL at 220,000 refused anything: 162 operations.
- PostgreSQL at 400,000 and 800,000, and early commit at 800,000, were void: the generator could not send its schedule.
- **PostgreSQL's waits may be overstated.** It ran once, with fewer users to spread its row locks over, on a host that was not quiet. Its generator, which also runs the relays, was over 300 ms late in plain PostgreSQL's first measured second, and 20 to 100 ms late in most seconds at 220,000. For early commit it was 21 ms late in one second at 110,000, and 13 to 44 ms late throughout 400,000.
- Over each series, the processors waited for the physical host's for 6 s (315 s) with Homestead, 1 s (62 s) with Valkey, 52 s with PostgreSQL and 28 s with early commit.

## Single requests

    go test ./test/cluster -run '^$' -bench . -benchtime 1x

| On an Intel host | Time |
|---|---|
| A lone write, median, where the nearest region is 30 ms or 60 ms away | 32 ms, 62 ms |
| 500 pipelined increments of one key | 71 ms |
| A traveller's first write, 180 ms from home | 182 ms, or 217 ms just behind a move |
| That traveller's later writes | 32 ms |

## Bursts, overload and faults

These ran three times each, on hosts with busy neighbours, with the files in [`workloads/`](../../workloads). None gave a wrong answer.

| Workload | Rate | Users | Result |
|---|--:|--:|---|
| `hot-user.json`: one user takes 20,000 writes a second, for 30 s | 80,000 | 300,000 | Write p99 78.9, 77.6 and **800 ms**. In that run the processors were kept waiting by the physical host. |
| `node-kill.json`, a different node each time | 770,000 | 1,000,000 | Writable after 1.2, 0.8 and 0.7 s. **The minute's write p99 misses, at 133, 160 and 95 ms.** The new leaders start with cold caches, which costs two or three seconds. |
| `node-pause.json`, likewise | 770,000 | 1,000,000 | Writable after 0.6, 0.5 and 1.0 s. **The minute's write p99 misses, at 90 ms.** It was 110 and 140 before `6a90f96`. |
| `region-wipe.json`, for 60 s (`37ec078`, Intel) | 110,000 | 300,000 | Passes. Writable after 1.5 s, and rebuilt 3.9 s after it restarts. |
| `capped-link.json` | 220,000 | 300,000 | No read broke its bound, and memory peaked at 22 GB. While the link is capped, some reads wait up to 1.7 s rather than be stale. One run of three passes; the others' write p99 was **85 and 334 ms**, while the physical host kept their processors waiting. |
| `overload.json` | 1,100,000 | 1,000,000 | Offered 2,200,000 for 30 s, it answers 2,044,000 to 2,102,000. Writes are back to normal within 5 s of the drop. **Reads took 5, 7 and over 9 s**, with a p99 of about a second meanwhile. A queue refuses promptly only once it has stood for a second. |
| `burst.json`, with 100-byte orders, once | 220,000 | 1,000,000 | Ten minutes of 60,000 writes a second have a write p99 of 76.1 ms, with nothing refused. **The worst 10 s miss, at 99 ms**, and memory grows from 18 to 28 GB as the caches fill. Three runs of `4413a05` had worst windows of 704, 189 and 89 ms, all during merges. It needs about 35 GB of disk. |

## Packet loss

This is `loss.json` at 110,000 operations a second, with a million users for 60 s. Twelve nodes and [four generators](../../docs/contributing/benchmarking.md#many-generators) each had a virtual machine of four cores, with huge pages and TLS. Tunnels added the round trips and dropped the packets, at an MTU of 1,500. The build had v0.2.0's transport, and rounds that were 3 ms slower.

| Lost each way | Home users' write p99, slowest region, ms | Read p99, ms | Takeovers |
|---|---|---|---|
| 1% | 74.8, 76.3, 75.6 | **10.3**, 9.7, 9.1 | 0 |
| None | 75.8 | 2.8 | 0 |

Reads are probably slower because generators send travellers' requests across the lossy links. [The journal](../decisions/packet-loss.md) has floods, outages and full links.

## Other clients and loads

These are three runs of 8 s each, with `--no-travel` and 100,000 users. The third met the busiest neighbours. Gateways ran on another host of the same kind.

| Shape | Operations/s | Write p99, ms | Read p99, ms | Operations per core-second |
|---|--:|---|---|---|
| Pipelined, straight to each shard's leader | 110,000 | 71.2, 70.0, 73.7 | 2.1, 1.9, 2.4 | 14,100, 14,800, 12,600 |
| 5,000 connections that do not pipeline | 110,000 | 75.3, 73.7, 81.3 | 5.7, 2.6, 14.9 | 10,600, 11,400, 10,100 |
| Through a gateway in each region, whose cores count | 110,000 | 70.0, 69.2, 70.5 | 2.3, 2.4, 2.5 | 9,900, 10,000, 10,000 |
| Session tokens on every request | 110,000 | 70.5, 70.7, 77.1 | 2.1, 2.1, 3.5 | 14,200, 14,300, 12,000 |
| Strong reads | 110,000 | 70.2, 70.9, 72.9 | 68.0, 68.5, 70.1 | 12,900, 12,400, 11,000 |
| One write for each read | 110,000 | 74.9, 74.8, 81.9 | 2.6, 2.5, 3.9 | 9,200, 9,600, 8,800 |
| 64 KiB orders, 3,000 users | 10,000 | 71.0, 71.3, 72.6 | 1.6, 1.6, 1.9 | 2,800, 2,700, 2,300 |

An idle cluster of twelve nodes used 0.48 and 0.60 cores in all, within 15 s of its start, on a host with busy neighbours.

A strong read waits for a round trip within its home region, which [costs CPU](../decisions/clocks.md#strong-reads) that the row above does not include. It also waits for any unconfirmed write to its keys, and for the trip to a far home. The replies behind it on its connection wait too.

A call that a gateway or another node passes on costs about twice as much, so use a cluster client where you can.
