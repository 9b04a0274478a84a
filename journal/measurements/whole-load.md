# The whole load on separate machines

## Questions that one host cannot answer

One host has room for neither the users nor the disks of the main job, and its network is a function call. The smallest cluster with the main job's load on each node has twelve nodes of four cores, 10 million users and 825,000 operations a second.

1. What do such machines allow a write at best? `bench machine` times bare writes on them.
2. Where does a node's time go with 10 million users, twelve shards, TLS and a real network? One host's profiles, with 300,000 users and six shards, may point at the wrong costs.
3. Do the peak, the burst and the faults pass there?
4. What holds a node up in the seconds in which it refuses, while its machine has idle cores?
5. Once twelve nodes refuse nothing in a short burst: do 48 carry all 40 million users through the whole peak and burst?

## The machines

Each node and each of four generators had a virtual machine of four AMD EPYC cores and 16 GiB. Their host took 0 to 33% of a machine's time. Their network runs in software on the same cores, and took half a core of each.

Bare writes, at this load's bytes and with no reads, ran for 20 s after a warm-up:

| Round trip to the partner | p50 on each of six machines, ms | p99, ms | p99 of the worst 10 s, ms |
|--:|---|---|---|
| 60 | 69 to 75 | 98 to 148 | 105 to 245 |
| 30 | 36 to 40 | 50 to 65 | 54 to 69 |

So these machines do not allow 80 ms on a path that waits for one follower and one partner. A first try had no warm-up and the kernel's default settings, and showed p99s of 154 to 374 ms. The probe is no strict floor: it takes 0.7 cores, as it sends each batch by itself, and it does not hedge. At half of the load Homestead's p99 over all regions was 102 ms.

## Before the node's redesign

One run, in consecutive phases, with TLS and default settings. No answer was wrong.

| Reads, writes, as shares of the peak | Seconds | Write p99, ms | Read p99, ms | Refused |
|---|--:|--:|--:|---|
| 0.5, 0.5 | 20 | 102 | 23 | None |
| 1, 1 | 50 | 213 | 191 | 0.01% of reads |
| 1, 3 | 30 | ∞ | ∞ | 21% of writes, 11% of reads |

At the peak a node used 1.2 to 1.8 cores, and a quarter of its machine was idle. One host had hidden the largest single cost: 15% of the profile was lookups in Pebble, since the carts, balances and headers of 10 million users did not stay in the default 4 GiB. Shards took 32%, clients' connections 21%, and checkpoints 6%.

## With reactors and tables off the heap

The same phases, on twelve other machines of that kind. Bare writes there had p99s of 90 to 117 ms with a partner at 60 ms, and of 60 to 145 with one at 30. One node in eu-west lost 36% of its time to its host when it was sampled. No answer was wrong.

| Reads, writes, as shares of the peak | Write p99, ms | Read p99, ms | Refused |
|---|--:|--:|---|
| 0.5, 0.5 | 135 | 78 | None |
| 1, 1 | 117 | 112 | 0.28% of reads |
| 1, 3 | ∞ | ∞ | 5.9% of writes, 4.0% of reads |

A core did 49,000 operations a second over the run, against 38,000, and lookups in Pebble were gone. The machines differ between the two runs, so only large changes count. In the burst the largest new cost was compacting the tables' memory, at 13%. It has been paced since, and that has not been measured here.

In the seconds that were looked at, the refusals were in the starved node's region. **That node kept its leads:** there was no handover in the run. Most refusals said that the node was behind with the connection, and those hit reads from memory as often as writes.

### Faults

At three quarters of the peak, in one run of 130 s. No answer was wrong, with 5 million reads in the audit.

| Event | What followed |
|---|---|
| A node is killed | Writable after 1.0 s. Its region refused requests for about 3 s. |
| It returns 15 s later | Ready after 8 s, and its region refused nothing in the seconds looked at. |
| eu-north is killed | Writable after 2.3 s. Its stand-in, the region with the starved node, refused about a quarter of both regions' requests while it was away. |
| It returns 20 s later, with its disks | Ready after 67 s. Its callers came back after about 5 s, when `/servingz` passed, and then had about half of their requests refused for 25 s. |

Over the run 6.8% of reads and 4.1% of writes were refused. So a node's death is now mild, and a region's death and return are not. The next things to try are to keep `/servingz` failing until a region can read for itself, and to move leads off a node whose host takes its time.

## Finding what refuses

Sampling each node every second showed [where its time goes](kernel-scheduling.md). These runs have 50 s of the peak and 70 of the burst, on twelve nodes. Each is a single run, with no wrong answer. Rows with the same letter had the same machines, though their hosts' load kept changing.

| Machines | Build | Writes refused | Reads refused |
|---|---|--:|--:|
| A | Reactors and tables | 2.8% | 1.4% |
| B, of which several lost half of their time | The same | 30% | 17% |
| B | [Warm followers](../decisions/warm-followers.md), leads that leave starved nodes, later shedding, compressed entries | 27% | 12% |
| C | Also each merge paced, and a bound on the leads that one node takes | 5.0% | 1.3% |
| C | **Also reactors that are balanced by the clock** | None | None |

The last two had write p99s of 121 ms at the peak, and the last 333 ms in the burst.

- **Moving leads off starved nodes first made things far worse.** Each taker was cold, so it looked starved itself, and passed leads on. Regions with no fault refused 8% of their reads at the plain peak.
- **A saturated reactor looked 70% busy.** Loads were scaled down to the processor time that the node had got, and on these machines a thread waits for a third of its time even beside an idle core. One reactor was never idle for 25 s, while its node had a core to spare. Loads are now scaled only on a machine that is full.
- **Most of a node's cost at the peak is waking up.** With four leads it took 1.2 cores. One that had all twelve carried 206,000 operations a second on 1.8, and one with none took 0.4.

A region's death at the whole peak was run only with cold followers and flapping leads. It was writable after 2.3 s, its stand-in refused up to 70%, and it was not back 50 s after its restart. A second try on a later build was void, as three generators missed their start.

## All 40 million users

[Performance](../../docs/reference/performance.md#separate-machines) has the run on 48 nodes. The peak was carried, where v0.6.0 had refused 1.2% of writes on other such machines. In the burst it had refused 44%. No answer was wrong, with 82 million reads in the audit.

**The burst that twelve nodes had passed failed on 48.** Nodes took 1.7 to 1.9 cores, against about 1.5, and saturate near 1.9. Three things differ, and they were not separated: orders were JSON so as to fit the disks, each node has more peers to send frames to, and the burst lasted long enough for merges to settle in. Refusals grew over its first three minutes. Nodes also handed over 20 to 60 leads each, counting the preload. No probe ran on these machines.
