# The baseline, timed against later versions

The baseline is `9a6d22a`, the first commit that ran the reference workload in four regions. It was timed alternately with each later commit, three times each, on an otherwise idle 32-vCPU AMD EPYC virtual machine that held twelve nodes and the generator. Each commit used its own generator.

```sh
homestead bench --no-travel --users 300000 --warmup 3s --seconds 15 --rate RATE
```

## Against `9c66fcd`

These ran at 400,000 operations a second. The gain in CPU is less than `37ec078` showed below. We did not time those two against each other, but [quicker rounds](../decisions/batching.md#last-in-step-with-the-partner) cost most at low rates.

| Commit | Operations per core-second | Write p99, ms | Read p99, ms | Passed |
|---|---|---|---|---|
| `9a6d22a` | 28,778, 30,782, 29,970 | 84.2, 77.8, 85.9 | 6.4, 5.8, 11.4 | 1 of 3 |
| `9c66fcd` | 36,850, 37,851, 38,022 | 72.8, 72.1, 72.0 | 3.5, 3.1, 3.6 | 3 of 3 |

By the medians, a core does 26% more, and the write p99 is 12 ms lower. In the baseline's third run the processors waited 46 s for the physical host's.

At 1,100,000 with the reference workload, `68f5c07` and `a573555` also took turns. The [thread for writes](../decisions/log-writes.md), the smaller sweeps and two threads a node raised a core's work from 61,500, 65,100 and 63,800 to 81,100, 78,500 and 78,000. That host's disk was in spells, and all six runs missed the p99, the later commit's by more.

## Against `37ec078`

These are all six runs, at 400,000 operations a second, in the order in which they ran.

| Commit | Operations per core-second | Server cores | Write p99, ms | Read p99, ms | Passed |
|---|--:|--:|--:|--:|---|
| `9a6d22a` | 29,263 | 13.7 | 88.5 | 11.1 | no |
| `37ec078` | 41,660 | 9.6 | 75.1 | 2.9 | yes |
| `9a6d22a` | 30,277 | 13.2 | 78.3 | 6.5 | yes |
| `37ec078` | 42,391 | 9.4 | 75.1 | 3.1 | yes |
| `9a6d22a` | 31,489 | 12.7 | 77.2 | 4.9 | yes |
| `37ec078` | 42,869 | 9.3 | 74.7 | 2.8 | yes |

By the medians, a core does 40% more, the write p99 is 3 ms lower and the read p99 is halved. The ranges do not overlap. No run refused anything or gave a wrong answer.

The baseline's miss may not be its own. In that run the machine's processors waited 59 s in all for the physical host's, against 1 to 11 s in the others, and the generator was 7.5 ms late at p99. In its other two runs it was 2 to 3 ms late, against 1.5 for the later commit's, and lateness counts toward every wait.

## Against `09504f5`

This earlier series ran on another machine of the same kind.

| Operations/s | Commit | Operations per core-second | Write p99, ms | Read p99, ms | Passed |
|--:|---|---|---|---|---|
| 110,000 | `9a6d22a` | 10,413, 11,258, 10,937 | 74.5, 71.2, 71.2 | 3.2, 2.7, 2.9 | 3 of 3 |
| 110,000 | `09504f5` | 11,912, 11,729, 12,165 | 71.6, 71.7, 71.6 | 2.3, 2.2, 2.3 | 3 of 3 |
| 400,000 | `9a6d22a` | 29,500, 30,312, 29,940 | 84.5, 78.8, 80.7 | 8.4, 6.1, 5.9 | 1 of 3 |
| 400,000 | `09504f5` | 34,960, 33,797, 34,247 | 75.6, 76.0, 78.2 | 7.3, 4.0, 10.2 | 2 of 3 |

By the medians, a core does 9% more at the lower rate and 14% more at the higher, and the ranges do not overlap. The later commit's one miss was on reads, in a run whose generator was itself 6.9 ms late at p99. The commits between the two were not timed one by one.

### The highest passing rate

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

Most of the cost does not grow with load. `09504f5` takes 9.2 cores at 110,000 operations a second, and 13.3 at 600,000.
