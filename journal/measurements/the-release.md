# The release's figures beside its targets

Each series ran on a fresh 32-core AMD EPYC virtual machine that held the twelve nodes and the generator. Their speeds differ, so compare only within a series. Every run is listed, in order, and none gave a wrong answer. Unless a section says otherwise, a run is 60 s of `homestead bench --warmup 5s --await-saving=false --emulated-disks`. "Stolen" is the cores that the hypervisor took, on average. Times are p99s in ms.

| Run | Target | Result | |
|---|---|---|---|
| `shop.json` at 400,000 | Twice v0.8.0 a core. Writes within 75 and reads within 5, in every 10 s. | 1.70 times. 76 to 80, and 5.1 to 6.9. It passes its own limits. | **Missed** |
| `tools/compare` at 1,100,000 | Above Valkey a core, then twice | 1.00 times | **Missed** |
| The reference at 3,300,000 | It passes | 5 to 19% of writes refused. At 2,200,000, writes take 80.2 to 118. | **Missed** |
| `tripled.json` at 1,100,000 | It passes | Writes 86 to 93, and reads 13 to 20 | **Missed** |
| `new-users.json` at 220,000 | Home writes within 80, and reads within 10 | 73 and 3, but 95 to 129 for us-west in the wave | **Missed** |
| `trips.json` at 220,000 | The same | 72 to 73, and 5 to 6 | Met |
| `noisy.json` at 200,000 | Writes 15 slower at most, and reads within 10 | 36 slower and 18, at best | **Missed** |
| `shop-node-kill.json` at 240,000 | Nothing refused, and both limits, from 1 s after each event | The workload passes, but its worst seconds' writes take 87 to 120 | **Missed** by the second |
| `shop-flood.json` at 472,000 | 95% of capacity served, with reads within 20 and writes within 120 | All served. One run of three is within both. | **Missed** |
| eu-north dies and returns, with its disks or empty | Writable in 1.5 s, nothing refused after 3, and reads within 20 in the return | 1.30 to 1.37 s, nothing refused, and 5 to 11 | Met |
| 18,000 connections without pipelines, at 500,000 | It passes | Writes 640 to 2,170, with 3 to 6 cores stolen | **Missed** |
| `GET` over 2,000 connections | Twice Valkey a core | 0.67 to 0.84 times | **Missed** |
| Tokens, TLS, gateways and any node | 1.3 times the direct run's CPU | Up to 1.14 for the first two. The others take 1.19 to 1.33 in pipelines, and 1.3 to 1.5 without. | **Missed** for the hop |
| Splitting 2 GB | 100 MB/s, no wait over 1.5 s, and others' p99s hold | 57 MB/s, and 0.95 s. Others' writes go from 69 to 159. | **Missed**, but for the wait |
| 96 nodes | Ready in 20 s, idle on 2.5 cores, a takeover in 2 s | 5 s, 3.5 to 3.7 cores, and 1.45 s | **Missed** for idle cores |
| 0.5 and 5 GB in a shard | Time grows no faster than data, and memory not at all. 100 MB/s. | Time holds, and memory doubles. 74 to 118 MB/s. | **Missed** for memory, and the small restore |

`orders.json` was [not run again](orders-beside-kvrocks.md).

## The shop

b4df48ab took turns with 0f80ce17, which is v0.8.0 with emulated disks, at 400,000 with 100,000 users. Nothing was refused. [The account](the-shops-account.md) has the profile beside the floor, and six more runs, of which five were robbed and failed.

| | Operations a core | Cores | Writes in the worst 10 s | Reads, likewise | Stolen | Passed |
|---|---|---|---|---|---|---|
| b4df48ab | 58,500, 54,300, 57,800 | 7.5, 8.0, 7.6 | 77.0, 79.6, 76.2 | 6.0, 6.9, 5.1 | 0, 0.02, 0 | 3 |
| 0f80ce17 | 27,700, 34,000, 35,100 | 15.7, 12.8, 12.4 | 390, 89.5, 93.0 | 74.6, 13.1, 11.6 | 0.07, 0.59, 0.03 | 0 |

That is 1.70 times by the medians, and 1.64 times the earlier build's best run. An [earlier series](the-shop-and-its-peers.md) had one run at 82 ms, so the margin is thin.

## Beside the baseline and Valkey

These are of d0e57f59. [The manual](../../docs/reference/performance.md) has both commands. The baseline's series is on the real disk, and each commit has its own generator.

| | Operations a core | Cores | Writes | Reads | Stolen | Passed |
|---|---|---|---|---|---|---|
| The reference without travel, at 400,000 | 75,300, 73,100, 74,500 | 5.3, 5.5, 5.4 | 71.5, 71.9, 71.2 | 4.0, 3.9, 3.6 | 0, 0, 0 | 3 |
| The same on 9a6d22a | 31,500, 29,500, 29,100 | 12.7, 13.5, 13.7 | 889, 82.4, 86.1 | 783, 15.0, 11.9 | 8.3, 0.5, 0.8 | 0 |
| `tools/compare` at 1,100,000 | 158,000, 156,000, 162,100 | 7.0, 7.0, 6.8 | 71.4, 72.4, 70.4 | 3.9, 4.3, 3.6 | 0, 0.23, 0.01 | 3 |
| The same on Valkey 9.1.0 | 157,400, 158,900, 158,500 | 7.0, 6.9, 6.9 | 114, 113, 110 | 320, 444, 296 | 0.05, 0.01, 0.01 | 0 |

A core does 2.5 times the baseline's work. The baseline's p99s are not all its own, since only its runs were robbed, and it has [passed at this rate](baseline.md) before.

**We had believed that Homestead was 8% above Valkey.** That came from runs of 12 s at 3a74a240, on another machine: 185,000, 175,000 and 180,000 against 166,000, 171,000 and 162,000. Over 60 s they are level. Short runs miss most checkpoints, which is the likely cause, but the two lengths were not timed on one machine. Valkey's callers made 300,000 to 660,000 retries a run, and Homestead's none.

## Higher rates and other workloads

These are of 6beefc4b, with 300,000 users.

| | Operations a core | Nodes' cores | Writes | Reads | Refused writes | The generator was late by | Stolen |
|---|---|---|---|---|---|---|---|
| The reference at 2,200,000 | 120,600, 135,500, 136,600 | 18.2, 16.2, 16.1 | 118, 80.2, 82.2 | 19.6, 6.5, 6.8 | None | 4.7, 1.8, 1.9 | 0.07, 0.02, 0.16 |
| At 3,300,000 | 164,000, 168,100, 164,400 | 19.7, 19.5, 19.6 | | 1,048, 685, 1,016 | 18.7, 4.9, 18.2% | 147, 73, 143 | 0.11, 0.03, 0.15 |
| `tripled.json` at 1,100,000 | 72,700, 72,400, 75,300 | 17.9, 18.0, 17.3 | 90.3, 92.6, 86.1 | 17.3, 19.5, 12.8 | None | 6.6, 7.8, 5.0 | 0.03, 0.04, 0.01 |
| `new-users.json` at 220,000 | 38,100, 37,000, 39,500 | 5.8, 5.9, 5.6 | 73.2, 73.0, 72.7 at home | 2.9, 3.0, 2.8 | None | 1.1, 1.1, 1.1 | 0, 0, 0 |
| `trips.json` at 220,000 | 32,000, 30,200, 32,400 | 6.9, 7.3, 6.8 | 72.4, 73.3, 72.5 at home | 5.0, 5.9, 4.8 | None | 2.6, 3.3, 2.3 | 0, 0.02, 0 |

- At 3,300,000, 0.6, 0.03 and 0.5% of reads were refused too. The generator took 9.1 to 9.9 cores, and the nodes filled most of the 20 that it leaves them.
- `tripled.json` had writes at 108, 107 and 112 in its worst 10 s. No read was too old, but the lag itself was not recorded.
- `new-users.json` missed one limit in each run: us-west's home writes took 129, 102 and 95 during the wave. That was not traced. The nodes' slowest writes took 78 on average, so the callers' connections are the place to look.
- 220,000 is the manual's rate for the last two. At 400,000, [short runs of both missed](the-shop-and-its-peers.md).

The next table is of the second run of each. The profiles are of a fourth run, of 10 s, so that they did not disturb the others. The floors are [the shop's](the-shops-account.md#the-account), of 27 µs a write and 1.4 a read.

| | 2,200,000 | 3,300,000 | `tripled.json` | `new-users.json` |
|---|--:|--:|--:|--:|
| **The slowest 1% of writes, mean ms** | 78.5 | 929 | 88.5 | 78.6 |
| The home's beat | 6.0 | 829 | 11.3 | 12.7 |
| The round trip | 59.5 | 53.7 | 59.0 | 58.5 |
| The way out, beyond that | 1.9 | 9.7 | 3.3 | 1.6 |
| The partner's beat and commit | 7.5 | 22.3 | 9.0 | 3.6 |
| The way back, and applying | 3.5 | 14.2 | 5.9 | 2.2 |
| **Cores in the profile** | 17.3 | 19.2 | 19.1 | 6.0 |
| The floor | 8.2 | 12.3 | 9.5 | 0.8 |
| Under clients' connections, % | 34 | 40 | 24 | 15 |
| Under `Host.Advance`: rounds, lanes and frames, % | 36 | 29 | 31 | 51 |
| **By package, %:** system calls | 22 | 13 | 20 | 34 |
| `store`, `table` and `prefetch` | 22 | 23 | 24 | 12 |
| Go's runtime | 11 | 17 | 11 | 11 |
| `server` and `command` | 7 | 8 | 6 | 4 |
| Snappy | 3 | 3 | 4 | 1 |

No other package has over 2.1%. The three high rates all cost 1.6 to 2.1 times the floor, and miss as the host runs out of cores.

## Under faults

These have 100,000 users. `noisy.json` is of 6e60427c, and took turns with `shop.json`. The machine was badly robbed until the last pair.

| At 200,000 | Writes | Reads | Handovers | Stolen |
|---|---|---|---|---|
| `noisy.json` | 143, 120, 110 | 31.3, 21.4, 18.3 | 6, 8, 8 | 7.7, 2.0, 0.4 |
| `shop.json` | 1.3% refused, 78.5, 74.2 | 716, 6.3, 4.0 | None | 9.7, 1.4, 0.1 |

In the last run the slowest writes spent 15 ms in the home's beat, 13 on the way out and 18 on the way back, against 2 to 3 each without stalls. So they wait for stalled leaders, [as before](the-peak-under-faults.md#stalls).

The deaths of eu-north are of d4bff4cb, at 180,000, for the workloads' own 80 s. All six passed, and nothing was refused.

| | Writable after, s | Reads in the death's worst second | In the return's | Writes in the return's | Stolen |
|---|---|---|---|---|---|
| `shop-region-kill.json` | 1.36, 1.30, 1.32 | 130, 143, 145 | 10.9, 5.2, 5.9 | 105, 100, 191 | 0.8, 0.1, 0.1 |
| `shop-region-wipe.json` | 1.36, 1.37, 1.33 | 155, 153, 142 | 9.1, 5.2, 5.5 | 99, 91, 92 | 1.0, 0.2, 0.1 |

The next are an earlier series, in which 1a3eee8e took turns with e57bfd3e.

| | 1a3eee8e | e57bfd3e |
|---|---|---|
| `shop-node-kill.json` at 240,000: runs that passed | 3 | |
| Writes in the worst second while the node was away | 87, 120, 113 | |
| Writes in the worst second of its return | 104, 120, 103 | 250, 172, 199 |
| Reads, likewise | 8.6, 7.9, 5.5 | |
| `shop-flood.json` at 472,000: runs that passed | 1, and all served twice that rate | |
| Admitted writes | 121, 115, 97 | 219, 125, 104 |
| Admitted reads | 35.2, 29.8, 13.9 | 67, 38, 20 |

## Clients that do not pipeline

These are of d4bff4cb, with 100,000 users, on the same machine as eu-north's deaths. **It was robbed whenever it was busy, until the last ten runs,** and there was no time for another.

| The reference at 500,000 over 18,000 connections, after 10 s of warm-up | First | Second | Third |
|---|--:|--:|--:|
| Stolen | 5.6 | 3.1 | 5.3 |
| Reads; writes | 2,079; 2,171 | 567; 641 | 1,120; 1,187 |
| Refused | 0.5% | None | 0.1% |
| Nodes' cores, beside the generator's 10 | 13.6 | 14.1 | 13.6 |

So this load has no margin for lost cores. With under one stolen, [one run of three passed](one-request-at-a-time.md#served-together).

`tools/unpipelined/run.py --turns 3` ran just after each. A `GET` took 18.3, 18.1 and 16.1 µs against Valkey's 13.5, 14.3 and 13.4, by the medians. Turn by turn, that is 0.67, 0.80 and 0.84 times its rate a core. Our turns ranged from 13 to 23 µs, and stolen time was not recorded. [An Intel Xeon](one-request-at-a-time.md#served-together) gave 1.0 to 1.35.

Each way in ran for only 8 s, to compare CPU. The ratio is of the third runs, from which nothing was stolen.

| | Cores of nodes and gateways | Ratio | Reads | Writes | Stolen |
|---|---|--:|---|---|---|
| **Pipelined, at 400,000:** direct | 5.1, 5.1, 4.8 | | 3.4, 3.4, 3.0 | 73, 73, 73 | 0.1, 0.1, 0 |
| `--read session` | 5.8, 5.6, 5.0 | 1.04 | 12.5, 5.7, 3.5 | 87, 75, 73 | 1.9, 0.4, 0 |
| `--tls` | 5.6, 5.6, 5.2 | 1.08 | 9.0, 5.4, 3.8 | 83, 75, 73 | 2.0, 0.4, 0 |
| `--gateways` | 6.5, 6.3, 5.7 | 1.19 | 10.7, 6.2, 5.3 | 84, 77, 75 | 1.9, 0.6, 0 |
| `--any-node` | 6.8, 6.6, 6.4 | **1.33** | 10.7, 6.9, 6.4 | 84, 76, 76 | 1.8, 0.4, 0 |
| **Over 10,000 connections, at 300,000:** direct | 9.6, 9.9, 8.8 | | 1,438, 1,205, 6.4 | 1,484, 1,247, 75 | 8.0, 8.3, 0 |
| `--read session` | 9.8, 10.3, 8.3 | 0.94 | 59, 129, 5.3 | 121, 191, 73 | 1.8, 4.3, 0 |
| `--tls` | 9.6, 9.5, 9.4 | 1.07 | 4,135, refused, 40 | 4,186, refused, 102 | 0.6, 2.9, 0 |
| `--gateways` | 14.2, 13.8, 13.4 | **1.52** | 57, 571, 8.4 | 122, 622, 76 | 3.7, 7.6, 0 |
| `--any-node` | 13.5, 12.9, 13.2 | **1.50** | 27, 703, 6.5 | 93, 754, 75 | 2.4, 7.2, 0 |

TLS without pipelines refused 0.8% and 9% in its first two runs, and missed in the third. Its connections may still have been opening after the warm-up of 6 s, but that was not traced.

## Growth

These are of d4bff4cb on that machine too, with folders in memory. They are benchmarks of `test/cluster`, with `-benchtime 1x`. **There was time for two runs of the first, and one of each other.** Under 0.7 cores were stolen.

`ManyNodes` had 96 nodes with 512 shards ready in 5.5 and 5.1 s. They idled on 3.65 and 3.46 cores, and a dead region's users were written after 1.45 and 1.44 s.

`Split -megabytes 2000` copied the half that moves in 17.4 s, or 57 MB/s. It ended 58 s after the new shard opened.

| | Before | Copying and switching | Deleting |
|---|--:|--:|--:|
| Writes; reads, of keys that stay | 69; 1.6 | 159; 20 | 70; 2.9 |
| The longest without a write, ms: keys that stay; keys that move | 124; 125 | 471; 951 | 131; 192 |

| `Backup/folder -shards 1`, with 1 GiB of `memory` | 0.5 GB | The largest node, MiB | 5 GB | The largest node, MiB |
|---|--:|--:|--:|--:|
| Filling | 5.6 s | 821 | 52 s | 1,950 |
| A start after kills | 0.94 s | 459 | 0.94 s | 406 |
| A rebuild | 2.8 s | 483 | 13.6 s | 1,086 |
| A backup | 118 MB/s | 691 | 115 MB/s | 1,656 |
| One user's restore | 0.12 s | 691 | 0.19 s | 1,316 |
| A whole restore | 74 MB/s | 958 | 105 MB/s | 2,019 |

The smaller data does not fill `memory`, which is some of that growth. The larger stays just within twice `memory`. The command itself took 113 to 116 MB.
