# Where the time goes at full size

## The question that one host cannot answer

A 32-core host carries at most 2,200,000 operations a second, and has room for neither 40 million users nor a disk for each node. Its nodes have eleven peers, and its network is a function call. So its profiles may point at the wrong costs. At 3,300,000 operations a second for 40 million users, through a region's death and the burst:

1. How much of a machine's time goes to computing, sending, the disk and waiting, and how far is that from the least that the work needs?
2. Which machines are last, and why?

The smallest cluster that should carry this load has 48 nodes of six cores, as 48 of four refused 15% of the burst. Twenty generators of four cores can send it.

## v0.8.0

One run of affb8150, with TLS and 48 shards, on AMD EPYC virtual machines. The workload is the reference with JSON orders: 60 s of the peak, eu-north dead for 30 s, 120 s more of the peak, and the burst. **The burst was cut to five minutes,** to spare the machines. No answer was wrong, with 60 million reads in the audit. The run cost 109 core-hours.

Each machine's `/proc/stat`, `/proc/diskstats` and threads' `schedstat` were read every 2 s, and its `/metrics` every 10 s. All nodes were profiled for 10 s at the peak and in the burst. A sleep of 4 ms, repeated on each machine, timed its stalls.

The job has a fixed rate, so what it takes is cores and waits. The limit on cores is 27 µs for a write over all twelve copies and 1.4 µs for a read, estimated from [the unit costs](roofline.md), without TLS. The limit on a write's wait is the round trip of 60 ms to the partner, a local one of 2 ms and a sync.

| | The limit | Peak | Region away | Its return | Burst |
|---|--:|--:|--:|--:|--:|
| Cores of all nodes | 12, or 29 in the burst | 69 | | | 115 |
| Times the limit | | **5.6** | | | **4.0** |
| Write p50; p99, ms | 63 in the US | 88; 314 | 119; refused | 97; refused | 128; refused |
| Read p50; p99, ms | 2 | 9; 159 | 16; refused | 11; refused | 19; 1,090 |
| Writes refused | None | 0.11% | 9.0% | 3.5% | 5.1% |
| Reads refused | None | None | 4.0% | 1.2% | 0.44% |

The phases that end:

| Seconds until done | Half | 90% | The last | Why it was last |
|---|--:|--:|--:|---|
| Preload, by generator | 79 | 85 | 90 | Not traced. The tail is 5 s. |
| A bid for the dead region's lane, by shard | 1.4 | 2.0 | 2.1 | Not traced. All were writable at 2.6 s. |
| Catching up after 30 s away, by node, sampled every 10 s | 40 | 60 | 60 | The generator saw all ready at 52 s. Those nodes had 2.3 cores idle, and their busiest reactor was 60% busy, so they seem to have waited for the others' logs. |
| Audit, by generator | 16.9 | 18.0 | 18.4 | There is no tail. |

Where a machine's six cores went, as the mean of all 48:

| Cores | Peak | Burst |
|---|--:|--:|
| **Computing,** in the node, by its profile | 0.82 | 1.79 |
| &emsp;Running and answering writes | 0.16 | 0.42 |
| &emsp;Applying | 0.15 | 0.34 |
| &emsp;Checkpoints and merges | 0.12 | 0.52 |
| &emsp;Raft, lanes and host | 0.15 | 0.18 |
| &emsp;Parsing, reading and replying | 0.22 | 0.30 |
| **Sending,** in the node: clients; peers | 0.11; 0.14 | 0.14; 0.18 |
| Sending, in the machine's tunnel; in interrupts | 0.56; 0.24 | 0.64; 0.25 |
| Sleeping and waking | 0.11 | 0.13 |
| **On disk:** the log's calls; idle with a request under way | 0.09; 0.12 | 0.09; 0.08 |
| Taken by the host | 0.96 | 0.65 |
| **Idle** | 2.22 | 1.51 |
| The node's threads that were runnable and not running | 1.05 | **3.19** |

The rest is the kernel's own threads and the sampler. A disk wrote 24 and 59 MB/s, and was busy for a quarter of the time. A node sent 3,600 and 4,100 frames a second.

What a write waited for, as the mean over nodes:

| ms | Peak | Burst |
|---|--:|--:|
| From its arrival to its proposal | 9 | 43 |
| The home's commit, beside the crossing | 12 | 23 |
| The partner's commit | 12 | 24 |
| Out, back and applying, beyond the round trip | 9 | 14 |
| One sync of the log, as the node times it | 3.1 | 5.2 |

### Why the slow ones were slow

In the burst, five nodes made 37% of the refusals, and half of them 93%. This compares those five with the others, and gives each figure's correlation with a node's refusals.

| | The worst five | The others | Correlation |
|---|--:|--:|--:|
| The busiest reactor's share of time at work | 0.98 | 0.84 | 0.79 |
| Threads waiting for a core | 4.1 | 3.1 | 0.67 |
| Idle cores | 1.3 | 1.5 | -0.60 |
| Cores taken by the host | 0.6 | 0.7 | 0.08 |
| Share of time stalled | 8.1% | 6.6% | 0.15 |
| Leads | 3.5 | 4.1 | -0.24 |
| Requests a second | 81,000 | 85,000 | -0.12 |

- **The nodes that refused had neither slower machines nor more work.** One of their reactors was full while 1.3 cores stood idle. Reactors were at work for 3.1 s in each second, but the whole process got only 2.4 cores, and its threads queued for 3.2. So a reactor spends much of a pass waiting for a core. Why the kernel leaves them queued beside idle cores was not traced.
- **Leads never settled.** They were handed over 1,032 times in 510 s, about 14 times by each node in the burst. At the peak, a node's mean number of leads ranged up to 7.8, where 4 are planned.
- **The stand-in was overloaded for as long as its neighbour's callers stayed,** 84 s for an outage of 30 s. Its busiest reactors were 95% busy, beside 1.4 idle cores.
- Stalls of over 1 ms took 5% of the median machine's time at the peak, 14% at the 90th percentile and 28% at worst. Their p99 was 9 ms. The generators stalled for 6%.

My guess had been that six cores would carry the burst, and that stolen time would pick out the nodes that refuse. Both were wrong.

### What follows

1. Machines mostly waited, so change how they coordinate first: fewer and longer passes, fewer threads that wake together, and no shard's applying on the path of its reads and commits.
2. Then give each less to do. Checkpoints, merges and applying are 37% of a node's CPU in the burst, and every copy repeats them.
3. Leads must stay put when every node is busy, and a returning region must catch up as fast as its idle cores allow.

## A quarter of the load, after the first redesigns

**The question.** Rounds on a shared beat, followers' backlogs and steadier leads were all timed on one host, where a thread never waits long for a core and no node has a disk of its own. Do they end the refusals that separate machines showed, with a region away and in the burst? If not, what do the nodes that refuse wait for? One host has no room for 10 million users. Twelve nodes of six cores and four generators carry the same load for each node as the full run, so they are the smallest cluster that can tell.

One run of e1c26b07, with 12 shards, 10 million users and 825,000 operations a second, and otherwise as above. It cost 22 core-hours. No answer was wrong, with 15 million reads in the audit. These machines stalled less than those of the full run, for 2% of the time against 5, so the two do not compare builds.

| | Peak | Region away | Its return | Burst |
|---|--:|--:|--:|--:|
| Cores of all nodes; times the limit | 17; 5.6 | | | 29; 4.0 |
| Write p50; p99, ms | 76; 136 | 88; 963 | 77; 402 | 90; 246 |
| Read p50; p99, ms | 6; 45 | 6; 498 | 6; 218 | 8; 114 |
| Writes refused | 0.002% | 0.22%, all in the first 3 s | **0.30%** | 0.004% |

- **The return is the only phase that refuses too much.** The region's three nodes caught up after 32 s, and its callers came back within one second. Those nodes and their generator then stalled together for half a second, and refused 250,000 requests in the next five.
- **Threads still queue beside idle cores:** for 2.8 cores in the burst, with 1.7 idle and only 0.2 taken by the host. On one node, fifteen threads each ran for about 12% of the time, in slices of 0.2 ms, and waited about as long. The machine's tunnel took 0.85 cores at a higher priority. A node had 4.4 reactors for 2.4 cores of work, since a reactor's waits count as its work.
- A commit took 12 ms in the burst, of which its sync took 2.4.
- Leads changed hands 75 times in 510 s, or 6 times a node, against 21 in the full run.
- A node took as much CPU as in the full run, so the gains that one host shows for the shop did not show here.

## A quarter of the load, with a cheaper path and a pace

**The question.** Since that run, a node keeps its leaders on one reactor, sends fewer frames, paces a flood and fetches in smaller batches. One host showed no refusal at a region's return, but it showed none before either: it has no TLS between machines, no cold users and no threads that wait for a core. Does the return still refuse, does the pace misfire on machines that stall, and do the gains in CPU show here? The cluster is the same.

One run of e7877c55, which cost 21 core-hours. No answer was wrong, with 15 million reads in the audit. **These machines had newer processors than the last run's,** whose tunnels took 0.56 cores in the burst against 0.77. So perhaps a quarter of the gain is theirs.

| | Peak | Region away | Its return | Burst |
|---|--:|--:|--:|--:|
| Cores of all nodes; times the limit | 10; 3.3 | | | 19; 2.6 |
| Write p50; p99, ms | 69; 99 | 84; 632 | 71; 146 | 77; 177 |
| Read p50; p99, ms | 4; 23 | 3; 231 | 4; 40 | 5; 68 |
| Refused, after the clients' retries | None | None | None | None |

| A node in the burst | The last run | This one |
|---|--:|--:|
| Its cores; idle cores | 2.4; 1.7 | 1.6; 2.6 |
| Threads that wait for a core | 2.8 | 0.7 |
| Reactors | 4.4 | 2.2 |
| Frames a second | 3,900 | 1,760 |
| The home's commit; its sync, ms | 12.7; 2.4 | 7.8; 1.8 |
| Share of time stalled | 2.2% | 3.4% |

- Nothing was refused in the end, but there were 935,000 retries, and 229,000 attempts got `overloaded`.
- The dead region's users could write after 1.6 s. Writes that were sent to it as it started again succeeded only after 3.4 s, against a limit of 3, and one second had a read p99 of 696 ms. It caught up in 19 s.
- Leads changed hands 101 times.

## The whole load, after the redesigns

**The question.** A quarter of the load no longer has refusals. Does the whole? A node then has 47 peers where it had 11, and each of its cells has other members, so rounds share fewer frames. A dead region has 48 lanes to take over, and 10 million partitions. The burst has never run for its ten minutes, in which merges and the expiry of `ONCE` ids may fall behind. Neither one host nor twelve machines can show any of that. The cluster is that of the first run: 48 nodes of six cores, and twenty generators.

One run of e57bfd3e, which cost 128 core-hours. **It missed.** No answer was wrong, with 78 million reads in the audit. These machines were the noisiest yet: their hosts took 0.8 cores of six on average, and about 3 from four of them throughout.

| | Peak | Region away | Its return | Burst of ten minutes |
|---|--:|--:|--:|--:|
| Cores of all nodes; times the limit | 56; 4.7 | | | 102; 3.5 |
| Write p50; p99, ms | 81; 404 | 104; refused | 88; refused | 115; refused |
| Read p50; p99, ms | 8; 328 | 10; refused | 9; refused | 13; 2,691 |
| Writes refused | None | 2.0% | 2.2% | 2.8% |
| Reads refused | None | 1.7% | 1.5% | 0.95% |
| Share of time stalled: mean; worst machine | 6%; 38% | 7%; 36% | 7%; 35% | 10%; 53% |

One generator of the twenty could not keep to its schedule. It made 87% of the refused reads and 31% of the refused writes, which count all the same. The dead region was writable after 1.95 s, and 4.8 s after it restarted. Its nodes had caught up after 27 s.

| A node in the burst | First third | Second | Last |
|---|--:|--:|--:|
| Its cores | 1.95 | 2.17 | 2.24 |
| Idle cores | 1.8 | 1.5 | 1.5 |
| Threads that wait for a core | 2.0 | 3.0 | 3.1 |
| Reactors | 3.7 | 4.3 | 4.3 |
| MB/s read from disk; written | 9; 56 | 24; 64 | 25; 65 |
| Resident memory, GB | 9.3 | 10.8 | 12.0 |
| Attempts that all nodes refused, millions | 10 | 23 | 24 |

- **The machines were full.** A node's tunnel took 1.4 cores, and a machine refused from about four fifths taken. So a node could use 2.3 to 2.8 of its six cores, and the slowest needed that for three leads.
- **A burst gets dearer after three minutes,** as compactions begin. Five minutes had hidden that.
- **Nodes that refused [kept their leads](../decisions/leads-leave-full-machines.md),** as they used no more than their neighbours.
- **A node that refused also served less:** 4,000 writes a second where it had served 15,000, in the worst case.
- The stand-in fared worst in the 30 s after its neighbour restarted, when it served both regions' callers and the catching up.
- One node ran six reactors for 1.2 cores of their work, as a wait for a core counted as work.
- Leads changed hands 959 times in 810 s.

I had expected the quarter's result, since each node carries the same load. But among 48 machines some are always robbed, and their neighbours must have room for their leads.

## The whole load, with room on each machine

**The question.** The last run refused 2 to 3% of writes on machines that were full. Since then an overloaded node keeps its throughput, leads leave full machines, and reactors are weighed by processor time. Those ran only in models of rented machines. Does the whole load now stay under 0.1% in every phase, if a node has eight cores? Twelve machines cannot tell, as they already refuse nothing: the refusals came from the few robbed machines that a large cluster always has, and from the last five minutes of the burst. So the cluster has 48 nodes again. Its twenty generators get six cores each, as one with four could not keep its schedule.

One run of 1a3eee8e, which cost 174 core-hours. **Only the burst refused too much: 0.18% of its writes.** No answer was wrong, with 79 million reads in the audit. These machines were as noisy as the last: their hosts took 1.1 cores of eight on average, and over 5 from one for ten seconds. Every generator kept its schedule.

| | Peak | Region away | Its return | Burst of ten minutes |
|---|--:|--:|--:|--:|
| Cores of all nodes; times the limit | 54; 4.5 | | | 106; 3.6 |
| Write p50; p99, ms | 81; 223 | 98; 711 | 82; 278 | 91; 536 |
| Read p50; p99, ms | 8; 103 | 8; 237 | 7; 175 | 10; 230 |
| Writes refused | None | 0.002% | 0.006% | **0.18%** |
| Reads refused | None | 0.05%, all in the first 3 s | 0.009% | 0.03% |
| Share of time stalled: mean; worst machine | 8%; 36% | 4%; 21% | 7%; 29% | 6%; 21% |

The dead region was writable after 2.3 s, and 6.2 s after it restarted. Its nodes had caught up after 46 s. Leads changed hands 1,062 times.

The mean machine had three idle cores in the burst, and the refusals came in spells of 5 to 20 s on one or two machines. Some began as a host took half of a machine. Others began as [leads came back to a node all at once](../bugs/load/leads-came-back-at-once.md).

## The whole load, with leads that return one at a time

**The question.** Half of that run's refusals came just after a node had gained several leads. Does the burst stay under 0.1% now that they return singly? The model of rented machines cannot say, as a move costs nothing in it, and twelve machines refuse nothing either way. The cluster is the same.

One run of bb92b34c, which cost 175 core-hours. **It missed, and by more: the burst refused 0.25% of its writes.** No answer was wrong, with 79 million reads in the audit. The hosts took 1.2 cores of eight on average.

| | Peak | Region away | Its return | Burst of ten minutes |
|---|--:|--:|--:|--:|
| Cores of all nodes; times the limit | 52; 4.3 | | | 101; 3.5 |
| Write p50; p99, ms | 83; 914 | 100; 758 | 83; 643 | 95; 1,056 |
| Read p50; p99, ms | 9; 906 | 9; 538 | 9; 667 | 12; 922 |
| Writes refused | **0.12%** | 0.03% | **0.24%** | **0.25%** |
| Reads refused | **0.15%** | 0.10% | **0.13%** | **0.15%** |
| Share of time stalled: mean; worst machine | 8%; 34% | 4%; 26% | 6%; 31% | 6%; 28% |

The dead region was writable after 1.7 s, and 5.4 s after it restarted. Its nodes had caught up after 37 s.

One generator lost 2.6 of its six cores to its host, and could not keep its schedule. It made 53% of the refused writes and 82% of the refused reads, which count all the same. At the peak, the nodes refused only 9,000 attempts. The other nineteen generators had 0.12% of all their writes refused, so they would have missed too.

| The nodes, in the burst | The last run | This one |
|---|--:|--:|
| Spans of 5 s in which a node had just gained two leads; three or more | 302; 151 | 149; 68 |
| Attempts refused in those spans, millions | 3.4 | 1.2 |
| In all other spans | 3.2 | 3.1 |
| Handovers | 831 | 726 |

So the fix did what it was for, as far as one run on other machines can show. I had guessed that this would bring the burst to about 0.1%, and had not allowed for the generators.

**What is left** is mostly a host that takes 3 to 5 of a machine's eight cores, for 10 to 20 s. The node then refuses until its leads have left, and those go one every 3 s. They could go together, but each taker would then be cold for all of them, which is the bug that was just fixed. Neither that nor a third run was tried.

The waits follow the stalls: in the first of these runs, a commit took 12 ms of which its sync took 2, and a write needs two. In its burst, five nodes' profiles had system calls at 15% of the CPU, waits for memory in lookups at 6%, and copies at 5%. Checkpoints took 10% and compactions 7%.
