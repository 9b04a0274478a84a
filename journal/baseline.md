# The baseline, timed against a later version

The baseline is `9a6d22a`, the first commit that ran the reference workload in four regions. It was timed alternately with `09504f5`, three times each, on an otherwise idle 32-vCPU AMD EPYC virtual machine that held twelve nodes and the generator. Each commit used its own generator.

```sh
homestead bench --no-travel --users 300000 --warmup 3s --seconds 15 --rate RATE
```

| Operations/s | Commit | Operations per core-second | Write p99, ms | Read p99, ms | Passed |
|--:|---|---|---|---|---|
| 110,000 | `9a6d22a` | 10,413, 11,258, 10,937 | 74.5, 71.2, 71.2 | 3.2, 2.7, 2.9 | 3 of 3 |
| 110,000 | `09504f5` | 11,912, 11,729, 12,165 | 71.6, 71.7, 71.6 | 2.3, 2.2, 2.3 | 3 of 3 |
| 400,000 | `9a6d22a` | 29,500, 30,312, 29,940 | 84.5, 78.8, 80.7 | 8.4, 6.1, 5.9 | 1 of 3 |
| 400,000 | `09504f5` | 34,960, 33,797, 34,247 | 75.6, 76.0, 78.2 | 7.3, 4.0, 10.2 | 2 of 3 |

By the medians, a core does 9% more at the lower rate and 14% more at the higher, and the ranges do not overlap. The later commit's one miss was on reads, in a run whose generator was itself 6.9 ms late at p99. The commits between the two were not timed one by one.

## The highest passing rate

These are single runs of 10 s, so they only bracket it.

| Commit | Operations/s | Operations per core-second | Write p99, ms | Passed |
|---|--:|--:|--:|---|
| `9a6d22a` | 220,000 | 18,739 | 74.1 | yes |
| `9a6d22a` | 300,000 | 24,421 | 75.8 | yes |
| `9a6d22a` | 600,000 | 39,440 | 85.8 | no |
| `09504f5` | 300,000 | 27,714 | 73.7 | yes |
| `09504f5` | 500,000 | 40,031 | 78.8 | yes |
| `09504f5` | 600,000 | 45,003 | 82.9 | no |

So the baseline's is 300,000 to 400,000 on this machine, and the later commit's 400,000 to 500,000. No run refused anything or gave a wrong answer: every miss was on latency.

Most of the cost does not grow with load. The later commit takes 9.2 cores at 110,000 operations a second, and 13.3 at 600,000.
