# The shop beside v0.8.0

The changes to [rounds](../decisions/one-round-a-beat.md), [frames](../decisions/cost-of-a-frame.md) and [followers](../decisions/followers-backlog.md), together. The baseline is 0f80ce17, which is v0.8.0 with emulated disks. Builds ran in turn under the newer one's generator, each with its compiler's profile, on a 32-core AMD EPYC virtual machine that ran nothing else. All had `--users 100000 --emulated-disks --await-saving=false`. No run gave a wrong answer. A star marks a run in which the hypervisor took over a core on average. [Performance](../../docs/reference/performance.md#the-shop) has the latest runs.

| Run | Build | Operations a core | Write p99, ms | Read p99, ms |
|---|---|---|---|---|
| `shop.json` at 400,000 for 30 s. The p99s are the burst's. | Baseline | 26,700*, 35,700, 35,700 | 509*, 88, 86 | 120*, 10.9, 9.5 |
| | cccc459f | 42,800, 44,600, 46,000 | 82, 81, 79 | 8.2, 7.2, 5.8 |
| The reference at 2,200,000 for 12 s | Baseline | 107,600*, 112,800, 111,600 | 12% refused*, 97, 94 | 412*, 13.4, 12.7 |
| | 08d30a0f | 124,200, 117,900, 118,800 | 86, 92, 86 | 9.8, 10.0, 9.8 |
| `new-users.json` at 400,000 for 12 s. Writes are those at home. | Baseline | 39,100, 41,200, 40,500 | 83, 80, 81 | 6.6, 5.3, 6.0 |
| | 08d30a0f | 47,300, 45,300, 47,200 | 77, 78, 79 | 4.6, 5.7, 6.3 |
| `trips.json`, likewise | Baseline | 29,400, 28,700, 30,800 | 85, 83, 85 | 15, 14, 15 |
| | 08d30a0f | 37,400, 37,100, 39,000 | 93, 83, 85 | 25, 13, 16 |

Every run of the last three workloads missed one of its limits. On `trips.json` the generator sent 10 to 22 ms late at p99, so its read p99s say little about the nodes.

**The gain is in what is paid for each round.** It is a quarter on the shop, and only 6% at 2,200,000, where the cost of each request counts most. The shop's frames fell from 28,000 a second to 16,800, and its syncs from 3,500 to 2,600.

**What stands in the way,** in the shop at cccc459f:

| | Mean, ms | p99 | The least |
|---|--:|--:|--:|
| A US home's beat | 2.1 | 5 | |
| The partner's beat | 0.8 | 2.8 | |
| The partner's commit | 3.6 | 9.3 | 0.6 |
| &emsp;One sync of the log, with the note | 1.7 | 4.6 | 0.6 |
| Out, back and applying, with the links' jitter | 2.7 | | 1.5 |

Reactors were at work for 7.2 of the nodes' 9.8 cores. Twice the baseline's work a core leaves 6.1 in all. A write's own path, checkpoints and the reads of a pipeline have not become cheaper.
