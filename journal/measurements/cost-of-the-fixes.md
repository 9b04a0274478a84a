# What the fixes cost

The [reference workload](../../docs/reference/performance.md#the-reference-workload) at 400,000 operations a second, three runs in turn with v0.5.0 (093aae1) on one 32-core machine.

| Commit | Write p99, ms | v0.5.0's | Operations per core-second | v0.5.0's |
|---|---|---|---|---|
| 35a0475 | 74.6, 80.8, 76.8 | 75.1, 76.7, 73.5 | 46,000, 36,500, 38,100 | 46,700, 41,200, 57,900 |
| 62fea28 | 73.3, 72.7, 88.1 | 73.0, 72.6, 72.5 | 48,500, 50,800, 41,800 | 59,100, 60,700, 57,600 |
| b03035d | 75.0, 72.6, 73.9 | 74.8, 72.6, 73.6 | 43,300, 45,300, 45,900 | 52,100, 56,000, 56,800 |

Both runs that missed 80 ms were on a noisy host. Nobody has profiled which fixes take the time. The last run of b03035d lasted 85 s where the others took about 50, and its log was not kept, so we don't know whether its start or its stop was slow.
