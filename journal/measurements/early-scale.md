# The first design on separate machines

The machines were virtual, with AMD EPYC processors and 4 GiB a core, on shared hosts. Their traffic went through tunnels, which added the reference round trips and used the machines' own cores. A round trip *within* a region took 2 ms, and a write makes three. So these figures are slower and noisier than a real network's, and speeds varied between machines and runs: nearly idle clusters had write p99s of 81 to 94 ms, where other machines had given an earlier build 73.

TLS and mutual TLS were on, and every write was synced. Generators had machines of their own in each region, and their histograms were merged. `bench` was changed to preload four times as hard, and not to poll the nodes. Packets were of up to 60,000 bytes. Each figure is from one run. Unless stated, nodes had four cores and huge pages, and ran `58b44df` with the four changes in [the journal](scale.md#changes-that-the-runs-led-to), one of which, for overload, was not kept. No run of that build gave a wrong answer or lost a confirmed write.

## Growing the cluster

Each cluster had 20,000 users a node, and held each rate for 10 s. The three smaller ones ran at the same time. Each cell is the write p99 and the read p99, in ms. Bold meets all of the workload's limits.

| Operations a second on a node | 12 nodes | 24 nodes | 48 nodes | 96 nodes |
|---|---|---|---|---|
| 2,900 | 94; 9 | 81; 6 | 84; 9 | 89; 12 |
| 5,750 | 82; 7 | 82; 7 | 86; 12 | 93; 18 |
| 11,500 | **79.9; 6** | 84; 11 | 89; 17 | 97; 21 |
| 23,000 | 86; 8 | 90; 16 | 97; 23 | 109; 34 |
| 34,500 | 90; 9 | 97; 19 | 106; 30 | 127; 56 |
| 46,000 | 96; 10 | 108; 30 | 122; 46 | 162; 96 |
| Refused, at any of these | 0 | 0 | 0 | 0 |
| CPU for an operation at 46,000, all included | 21.7 µs | 21.1 µs | 22.1 µs | 21.8 µs |

The cost and the rate carried do not change with size: 96 nodes answered 4,400,000 operations a second. **The highest passing rates cannot be compared, since almost nothing passed, and latency does grow with size.** It grows for reads as much as for writes, although a read involves one node. The likely cause is the generators' tunnels, as a generator talks to more nodes in a larger cluster, but that is not proved.

## Larkspur's whole load

**192 cores carried 3,300,000 operations a second, but not within the 80 ms p99, and only with orders shrunk to 100 bytes. They did not carry 900,000 writes a second.** This run had 48 nodes, `memory = "6GiB"` and 40 million users.

| Offered, a second | Held for | Read p99, ms | Write p99, ms | Refused | Cores used by the nodes; by their machines | Median machine, seen from its host |
|---|---|---|---|---|---|---|
| 275,000 | 10 s | 15 | 92 | 0 | 33; 70 | |
| 1,100,000 | 10 s | 23 | 105 | 0 | 42; 90 | |
| 2,200,000 | 10 s | 31 | 126 | 0 | 49; 103 | |
| 3,300,000 | 30 s | 40 | 135 | 0 | 55; 113 | 86% busy |
| 3,900,000, of which 900,000 writes | 120 s | ∞ | ∞ | 18% of reads, 33% of writes | 81; 136 | 92% busy |

The hosts count their own work for a machine too, and their median includes generators and twelve nodes of another test. So the machines were full while the nodes had under half of them: the rest went to tunnels and virtual devices. The burst was cut to two minutes because it could not pass. It stored 600,000 writes a second and caused 550 elections, and refusals ended 14 s after it did.

With full-size orders (`37ec078` with two of the changes, and the default `memory`), nothing was refused up to 1,650,000. At 2,500,000 it was 1.2%, and at 3,300,000 it was 8.9%, with no elections and the median machine 97% busy. Over a quarter of the nodes' CPU then went on lookups that missed the cache. These shares come from the generators' progress lines; that run's histograms and audit were not kept.

## A region's death

In the run with small orders, eu-north, home to 10 million users, was killed twice, each time on all twelve machines within 5 ms. The final audit's 33,600,000 reads found nothing missing.

| Load | Every range writable, from the kill | Away for | Every range writable, from the restart | Its nodes ready, from the restart |
|---|---|---|---|---|
| 3,300,000, 20 s after the burst | **10.5 s, which misses the 3 s target** | 15 s | 14.0 s, at 1,100,000 | 14.5 to 23 s |
| 1,100,000 | 2.55 s | 10 s | 12.0 s | 11.5 to 16 s |

At the peak, eu-west had to serve twice a load that already filled it. The return misses the target at both loads: `bench` sends users back as soon as the region's nodes start, while they are still catching up.

| Second, from the kill | At 3,300,000: write p50; p99, ms | Reads; writes refused | At 1,100,000: write p50; p99, ms | Reads; writes refused |
|---|---|---|---|---|
| -2 | 96; 173 | 0; 0 | 82; 417 | 0; 0 |
| -1 | 102; ∞ | 0; 3.5% | 81; 2,036 | 0; 0.4% |
| 0 | 167; ∞ | 0.7%; 22% | 96; ∞ | 0; 1.3% |
| 1 | 757; ∞ | 27%; 39% | 94; 2,120 | 0; 0.3% |
| 2 | 361; ∞ | 38%; 44% | 90; 1,914 | 0; 0.1% |
| 3 | 219; ∞ | 15%; 20% | 89; 957 | 0; 0 |
| 4 | 162; ∞ | 11%; 19% | 89; 259 | 0; 0 |
| 5 | 144; ∞ | 13%; 17% | 89; 362 | 0; 0 |
| 8 | 163; ∞ | 13%; 17% | 89; 173 | 0; 0 |
| 14 | 154; ∞ | 7%; 12% | | |

## A thousand machines

There were 900 nodes and 100 generators, each on a one-core machine, with 900 shards and a million users (`044b941`, without huge pages). Formation and idle figures are from the 225 nodes of one region.

| | Result |
|---|---|
| Forming | Those nodes were ready within 3.2 s of starting, and `homestead status` then found all 900 healthy. |
| An idle node | 2.3% of its core at the median, and 3.4% at most, with 13 to 27 connections to peers |
| 90,000 operations a second | Passes, with p99s of 6.7 ms for reads and 73.8 ms for writes |
| 180,000; 360,000 | Nothing refused, but the write p99 is 82 and 114 ms |

A region's death was timed on 200 one-core nodes, with 200 shards and 20,000 operations a second. Its 50 nodes were killed within 6 ms, and **all the ranges that `bench` tries were writable after 1.61 s**, with nothing refused. After its restart 15 s later they were writable in 3.14 s, just over the limit, with three writes refused; its nodes were ready in 2.1 to 3.0 s. On these machines the p99s before the kill, 10.8 and 94 ms, missed the limits.

## Faults, small memory and slow disks

These used twelve nodes. The first ran on an earlier build (`d7ef1b0`), without huge pages.

| Test | Result |
|---|---|
| Power lost, with unsynced writes, on two single nodes, then a region, then all twelve at once; wall clocks moved an hour each way meanwhile | At 55,000 operations a second, `bench`'s audit and `verify`'s 238,000 requests found nothing lost and no wrong answer. `verify` did fail the run for 48 answers that took over 1.8 s. The likely cause is that its recorders were up to 180 ms from the nodes, and it allows only 100 ms on top of a node's 1.7 s timeout. |
| 8.3 GB on each node, in 768 MiB of memory, page cache included; 4 KiB orders (`54a8a6a` with the changes) | Loaded at full speed under the limit, the largest node reached 590 MiB. Nothing was refused at 22,000 and 44,000 operations a second, but the write p99s of 84 and 86 ms miss the limit. Read p99s were 8.6 and 10.6 ms. `831234b` passed at 22,000 on quieter machines, with 72.8 ms. |
| Restarts after SIGKILL | Those twelve, together and with cold caches, were ready in 2.5 to 4.0 s. Forty-eight nodes that were killed in a burst, with up to 1.7 GB of log, took clients within 1.2 s. |
| A replica of a 6 GB shard rebuilt, in 2 GiB of memory | It took between 60 and 165 s, and the node peaked at 930 MiB. The run was spoilt: only two of the four generators took part, and a bulk load overlapped its start. So **a rebuild within the p99 has not been shown**; [on one host](../decisions/directory.md) it was 82.9 ms. |
| Every disk capped at 12 MiB/s; 110,000 operations a second with 4 KiB orders, for 35 s | The disks ran at their cap. Nothing was refused and no lead was lost, with p99s of 12 ms for reads and 121 ms for writes. |
| The same at 5 MiB/s, which the log alone exceeds, for 40 s | **Not graceful.** 54% of writes were refused, and so were 6.6% of reads. Syncs took up to 4.4 s, so leaders took their disks for dead, and gave up 88 times. Refusals ended 4 s after the overload did. |

[The journal](scale.md) has what went wrong on the way.
